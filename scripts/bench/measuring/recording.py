"""Real programs at work on real files, recorded night by night as traces."""

import os
import random
import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

from .machine import note, run
from .script import OPTIONS
from .traces import Recorder

ACCOUNTS = 2_000_000
# For each kind of database: how pgbench picks an account, and the transactions of a day.
DATABASES = {
    "uniform": (f"random(1, {ACCOUNTS})", 1500),
    "skewed": (f"{ACCOUNTS + 1} - random_exponential(1, {ACCOUNTS}, 40)", 3000),
}
TRANSACTION = r"""\set account {account}
\set amount random(-5000, 5000)
begin;
update accounts set balance = balance + :amount where id = :account;
insert into payments values (:account, :amount, now());
end;
"""
SCHEMA = f"""
create table payments (account int, amount int, time timestamp);
create table accounts (id int primary key, branch int, balance int, holder char(84));
insert into accounts select id, id / 100000, 0, md5(id || '/{{seed}}') || ' holder ' || id * 7919::bigint % 60000
    from generate_series(1, {ACCOUNTS}) id;
vacuum freeze;
"""

MACHINES = 18
# What a machine is for. Three machines have each role.
ROLES = [
    "postgresql-15 postgresql-client-15 pgbouncer",
    "mariadb-server-core mariadb-client-core",
    "nginx php8.2-fpm php8.2-common php8.2-cli",
    "samba samba-libs winbind",
    "redis-tools memcached libruby3.1 varnish",
    "bind9 unbound postfix dovecot-core haproxy",
]
# What the whole fleet gets, two a night. The system has some of them already, which are then written again.
ROLLOUT = """
    bash binutils-x86-64-linux-gnu borgbackup btrfs-progs chrony cmake-data coreutils curl e2fsprogs fail2ban gawk gdb
    git git-man gnupg groff-base iproute2 libbinutils libc6 libcurl4 libdb5.3 libglib2.0-0 libgnutls30 libicu72
    libkrb5-3 libperl5.36 libpython3.11-stdlib libsqlite3-0 libssl3 libstdc++6 libsystemd-shared libxml2 locales lvm2
    man-db mdadm nmap-common openssh-client openssh-server openssl perl-base prometheus-node-exporter python3-numpy
    python3-pip python3-setuptools python3-yaml python3.11-minimal restic rsync rsyslog strace sudo systemd tcpdump tmux
    tzdata vim vim-runtime xfsprogs zsh-common
""".split()


def database(kind, traces, work):
    """KIND-tar and KIND-dump: PostgreSQL's folder without its write-ahead log, and pg_dump's output."""
    programs = run("pg_config", "--bindir").strip()
    how = {"cwd": work, "env": os.environ | {"PGDATA": f"{work}/data", "PGHOST": str(work), "PGDATABASE": "postgres"}}
    if os.geteuid() == 0:
        # PostgreSQL refuses to run as root.
        shutil.chown(work, "postgres")
        how["user"] = "postgres"

    def postgres(program, *words):
        run(f"{programs}/{program}", *words, **how)

    account, transactions = DATABASES[kind]
    (work / "transaction").write_text(TRANSACTION.format(account=account))
    tars, dumps = Recorder(traces / f"{kind}-tar"), Recorder(traces / f"{kind}-dump", marker=b"00\t")
    postgres("initdb", "--data-checksums")
    for night in range(OPTIONS.nights):
        postgres("pg_ctl", "start", "-l", "log", "-o", f"-k {work} -h '' -c fsync=off -c max_wal_size=64MB")
        try:
            if night == 0:
                for statement in SCHEMA.format(seed=OPTIONS.seed).split(";")[:-1]:
                    postgres("psql", "-c", statement)
            else:
                seed = OPTIONS.seed * 1000 + night
                postgres("pgbench", "-n", "-f", "transaction", "-t", transactions, "--random-seed", seed)
            dumps.record(night, "db", f"{programs}/pg_dump", **how)
        finally:
            postgres("pg_ctl", "stop")
        tars.record(night, "db", "tar", "-c", "--sort=name", "--exclude=pg_wal", "-C", work / "data", ".")


def releases(traces, work):
    """`releases`: a tar of each of some successive releases of a large Python package, with equal file times."""
    versions = "1.5.0 1.5.1 1.5.2 1.5.3 2.0.0 2.0.1 2.0.2 2.0.3 2.1.0 2.1.1 2.1.2 2.1.3 2.1.4 2.2.0 2.2.1 2.2.2 2.2.3"
    trace = Recorder(traces / "releases")
    for night, version in enumerate(versions.split()[: OPTIONS.nights]):
        folder = work / version
        run("pip", "install", "--no-deps", "--no-compile", "--only-binary=:all:", "-t", folder, f"pandas=={version}")
        trace.record(night, "package", "tar", "-c", "--sort=name", "--mtime=@0", "-C", folder, ".")
        shutil.rmtree(folder)


def sources(traces, work):
    """`sources`: a tar of a work tree as it follows a repository's last commits. Only changed files get a new time."""
    run("git", "clone", "--no-checkout", "--separate-git-dir", work / "git", OPTIONS.repository, work / "tree")
    commits = run("git", "rev-list", "--first-parent", "HEAD", cwd=work / "tree").split()
    trace = Recorder(traces / "sources")
    for night, commit in enumerate(reversed(commits[:: OPTIONS.commits][: OPTIONS.nights])):
        run("git", "checkout", "--force", commit, cwd=work / "tree")
        trace.record(night, "tree", "tar", "-c", "--sort=name", "--exclude=.git", "-C", work / "tree", ".")


class Machine:
    """A clone of a Debian system, whose ext4 disk is a file. It never boots: packages are only unpacked."""

    def __init__(self, number, work):
        self.number, self.name, self.packages = number, f"host-{number:02}", work / "packages"
        self.root, self.image = work / self.name, work / f"{self.name}.img"
        self.random = random.Random(f"{OPTIONS.seed}/{number}")
        self.nights_late = self.random.randrange(3)
        self.root.mkdir()
        run("cp", "--sparse=always", work / "system.img", self.image)

    def install(self, package):
        (deb,) = self.packages.glob(f"{package}_*.deb")
        with subprocess.Popen(["dpkg-deb", "--fsys-tarfile", deb], stdout=subprocess.PIPE) as files:
            listed = run("tar", "-xv", "--keep-directory-symlink", "-C", self.root, stdin=files.stdout)
        records = self.root / "var/lib/dpkg"
        (records / f"info/{package}.list").write_text(listed)
        status = (records / "status").replace(records / "status-old").read_text()
        (records / "status").write_text(f"{status}{run('dpkg-deb', '--field', deb)}\n")

    def log(self, night):
        """Appends some 600 KB that no other machine has. The log is rotated weekly."""
        log, number = self.root / "var/log/access.log", self.random.randrange
        if night % 7 == 6:
            run("gzip", "--force", log)
        with open(log, "a") as file:
            for second in range(0, 86400, 10):
                client, page = f"10.{number(4)}.{number(256)}.{number(256)}", f"/shop/items/{number(10**6)}"
                print(f"{client} [{night}:{second}] GET {page} HTTP/1.1 200 {number(10**5)}", file=file)

    def live(self, night, rollout, roots, images):
        due = night - 1 - self.nights_late
        packages = rollout[2 * due : 2 * due + 2] if due >= 0 else []
        self.random.shuffle(packages)
        run("mount", "-o", "loop,noatime", self.image, self.root)
        try:
            for package in packages if night > 0 else ROLES[self.number % len(ROLES)].split():
                self.install(package)
            self.log(night)
            roots.record(night, self.name, "tar", "-c", "--sort=name", "-C", self.root, ".")
        finally:
            run("umount", self.root)
        images.record(night, self.name, "cat", self.image)


def record_machine(work, rollout, roots, images, number):
    machine = Machine(number, work)
    for night in range(OPTIONS.nights):
        machine.live(night, rollout, roots, images)
    machine.image.unlink()
    note(f"{machine.name} is recorded")


def clones(traces, work):
    """`roots18` and `images18`: tars of the files, and the disks, of 18 clones that diverge. Needs root."""
    system = OPTIONS.system or work / "system"
    if not OPTIONS.system:
        extra = "openssh-server,python3,perl,git,curl,ca-certificates,rsync,sudo"
        run("mmdebstrap", "--variant=important", f"--include={extra}", "bookworm", system)
    run("mke2fs", "-t", "ext4", "-d", system, work / "system.img", "900M")
    (work / "packages").mkdir()
    run("apt-get", "download", *" ".join(ROLES).split(), *ROLLOUT, cwd=work / "packages")
    rollout = random.Random(OPTIONS.seed).sample(ROLLOUT, len(ROLLOUT))
    roots, images = Recorder(traces / "roots18"), Recorder(traces / "images18")
    # What all machines share is then kept once, rather than by each process.
    roots.learn("tar", "-c", "--sort=name", "-C", system, ".")
    images.learn("cat", work / "system.img")
    # The processes are forked, and so have the options.
    with ProcessPoolExecutor(MACHINES // 2, get_context("fork")) as pool:
        list(pool.map(partial(record_machine, work, rollout, roots, images), range(MACHINES)))


MAKERS = {kind: partial(database, kind) for kind in DATABASES} | {it.__name__: it for it in (releases, sources, clones)}
