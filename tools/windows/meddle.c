// Does to a file what only a program for Windows can.
//
//   meddle lock FILE      keeps all others out, until stdin ends
//   meddle write FILE     has it open for writing, until stdin ends
//   meddle show FILE      prints its attributes and its access list
//   meddle half FILE N    prints FILE, and exits with the code N

#include <fcntl.h>
#include <io.h>
#include <stdio.h>
#include <windows.h>
#include <sddl.h>

int wmain(int count, wchar_t **words) {
    if (count < 3) return 2;
    if (!wcscmp(words[1], L"show")) {
        static DWORD descriptor[4096];
        DWORD bytes;
        char *text;
        if (!GetFileSecurityW(words[2], DACL_SECURITY_INFORMATION, descriptor, sizeof descriptor, &bytes)) return 1;
        if (!ConvertSecurityDescriptorToStringSecurityDescriptorA(descriptor, 1, DACL_SECURITY_INFORMATION, &text, NULL)) return 1;
        printf("%lx %s\n", GetFileAttributesW(words[2]), text);
    } else if (!wcscmp(words[1], L"half")) {
        FILE *file = _wfopen(words[2], L"rb");
        if (count < 4 || !file) return 2;
        _setmode(1, _O_BINARY);
        for (int byte; (byte = getc(file)) != EOF;) putchar(byte);
        return (int)wcstoul(words[3], NULL, 0);
    } else {
        DWORD sharing = wcscmp(words[1], L"lock") ? FILE_SHARE_READ | FILE_SHARE_WRITE : 0;
        if (CreateFileW(words[2], GENERIC_WRITE, sharing, NULL, OPEN_EXISTING, 0, NULL) == INVALID_HANDLE_VALUE) return 1;
        puts("open");
        fflush(stdout);
        while (getchar() != EOF) {}
    }
    return 0;
}
