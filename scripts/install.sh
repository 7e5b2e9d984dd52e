# Sourced by the other scripts: installs what they need on Debian, and nothing that is already there.

# need COMMAND:PACKAGE...
need() {
    PATH+=:/usr/sbin
    local missing=() pair
    for pair; do
        command -v "${pair%%:*}" >/dev/null || missing+=("${pair#*:}")
    done
    ((${#missing[@]})) || return 0
    echo "Installing ${missing[*]}" >&2
    local as_root=()
    ((EUID == 0)) || as_root=(sudo)
    if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
        # Only the program is wanted. Debian would also start a member of its own, now and at every boot.
        "${as_root[@]}" systemctl mask etcd.service
        echo "etcd.service is masked; \`systemctl unmask etcd\` undoes that" >&2
    fi
    if [[ " ${missing[*]} " == *" postgresql "* && ! -e /etc/postgresql-common/createcluster.conf ]]; then
        # The same goes for its database: the tests make their own.
        "${as_root[@]}" mkdir -p /etc/postgresql-common/createcluster.d
        echo "create_main_cluster = false" | "${as_root[@]}" tee /etc/postgresql-common/createcluster.d/none.conf >/dev/null
    fi
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-remove --no-install-recommends "${missing[@]}"
}

need_to_build() {
    [[ ! -d ${HOME:-}/.cargo/bin ]] || PATH+=:$HOME/.cargo/bin
    if ! command -v cargo >/dev/null; then
        echo "Rust is missing: see https://rustup.rs" >&2
        return 1
    fi
    # The program loads libnbd for `put --nbd`. A library is no command, so `need` cannot tell that it is there.
    [[ $(PATH+=:/sbin; ldconfig -p) == *libnbd.so.0* ]] || set -- "$@" libnbd.so.0:libnbd0
    need cc:build-essential "$@"
}
