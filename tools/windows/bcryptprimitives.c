// Rust's standard library takes its random numbers from this library of Windows 10, which wine 8 lacks.

#include <windows.h>
#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(BYTE *into, SIZE_T bytes) { return RtlGenRandom(into, (ULONG)bytes); }
