use gridvault_coordinator::decode_map;

#[test]
fn a_stored_map_that_unpacks_to_terabytes_is_refused() {
    let bomb = [vec![1], zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap().repeat(20_000)].concat();
    assert!(decode_map(&bomb).unwrap_err().to_string().ends_with("it is too long"));
}
