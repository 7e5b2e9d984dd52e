# 1362. A program that installs anywhere

The program needed glibc 2.34, and `cargo install` gave 250 MB, of which three quarters were line tables. Those are now off.

A static build with musl would run anywhere, but cannot load libnbd or ask NSS for names, and the client's tuning of the allocator is
for glibc. Building in an old distribution's container needs a container runtime. So `scripts/package` links with Zig, through
`cargo-zigbuild`, against the symbols of glibc 2.17. Both come from their makers' Python packages.

Stripped, the program had 52 MB. Fat LTO and one codegen unit make that 33, for a build of about ten minutes. `panic = "abort"` would save
more, but the S3 endpoint catches the panic of one request.
