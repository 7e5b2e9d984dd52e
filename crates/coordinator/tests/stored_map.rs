//! The format in which the registry stores the map.

use gridvault_coordinator::decode_map;

#[test]
fn a_stored_map_that_decompresses_to_terabytes_is_refused() {
    let bomb = [vec![4], zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap().repeat(20_000)].concat();
    assert!(decode_map(&bomb).unwrap_err().to_string().ends_with("it is too long"));
}

#[test]
fn a_stored_map_of_another_format_says_so() {
    let error = decode_map(&[99, 0, 0]).unwrap_err().to_string();
    assert!(error.contains("its format is version 99") && error.ends_with("upgrade this program"), "{error}");
}
