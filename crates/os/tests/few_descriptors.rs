//! A program by itself, since it lowers its limit on open files.
#![cfg(target_os = "linux")]

use gridvault_os::OsDisk;
use gridvault_platform::Disk;
use nix::sys::resource::{Resource, setrlimit};

#[test]
fn disks_make_do_with_the_limit_on_open_files() {
    setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
    let places = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let disks = places.each_ref().map(|place| OsDisk::open(place.path()).unwrap());
    for (place, disk) in places.iter().zip(&disks) {
        for name in (0..300).map(|number| number.to_string()) {
            std::fs::write(place.path().join(&name), &name).unwrap();
            assert_eq!(disk.files().read(&name, 0, name.len()).unwrap(), name.as_bytes());
        }
    }
}
