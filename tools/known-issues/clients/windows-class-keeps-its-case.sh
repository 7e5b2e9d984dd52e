#!/bin/bash
# On Windows the letters in a pattern's class keep their case, so `!src\*.[ch]` does not keep MAIN.C, and the backup exits 0.
# CONTROL=1 writes the exception without a class. It needs wine, mingw, and gridvault.exe in GRIDVAULT_EXE.
[[ -f ${GRIDVAULT_EXE:-} ]] || { echo "GRIDVAULT_EXE must name gridvault.exe" >&2; exit 2; }
here=$(dirname "$(realpath "$0")")
# shellcheck source=../copies/lib.sh
. "$here/../copies/lib.sh"
export WINEPREFIX=$T/prefix WINEDEBUG=-all WINEDLLOVERRIDES='mscoree,mshtml=;winemenubuilder.exe=d'
quietly wineboot --init
must wineserver -w
library=$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll
[[ -e $library ]] || must x86_64-w64-mingw32-gcc -shared -o "$library" "$here/../../windows/bcryptprimitives.c" -ladvapi32
up first
mkdir -p in/src; echo one >in/src/util.c; echo two >in/src/MAIN.C

if is_control; then exception='!src\*.c'; else exception='!src\*.[ch]'; fi
quietly wine "$GRIDVAULT_EXE" --config first/client.toml backup tree in --exclude 'src\*' --exclude "$exception"
quietly gridvault restore tree out
must test -e out/src/util.c
[[ -e out/src/MAIN.C ]] || bug "the backup exited 0, and left out MAIN.C in spite of $exception"
