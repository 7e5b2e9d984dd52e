//! Keys and tokens are kept from other users, and off the network.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use gridvault_api::{BlockApi, QueryIntent};
use gridvault_coordinator::{MAP_KEY, decode_map};
use gridvault_grpc::ClientConfig;
use gridvault_os::FileRegistry;
use gridvault_platform::Registry;
use gridvault_tls::Authority;

use crate::harness::Grid;

#[test]
fn secrets_are_written_for_their_owner_alone_and_a_key_that_all_can_read_is_refused() {
    let grid = Grid::up("--nodes 12");
    let made = "umask 0
        gridvault authority create authority && gridvault authority issue authority n1 --out credentials &&
        gridvault token create one --role read --out one.toml && gridvault token create two --role read >two.toml";
    grid.shell(made).succeeds();
    for name in ["authority/client.toml", "credentials/key.pem", "one.toml", "two.toml"] {
        assert_eq!(fs::metadata(grid.path(name)).unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }

    fs::set_permissions(grid.path("credentials/key.pem"), Permissions::from_mode(0o644)).unwrap();
    fs::create_dir(grid.path("disk")).unwrap();
    let node = "node run --disk disk --peer-listen 127.0.0.1:0 --gateway-listen 127.0.0.1:0";
    for daemon in [node, "coordinator run --folder registry --listen 127.0.0.1:0"] {
        let said = grid.run(&format!("{daemon} --credentials credentials")).exits(1).stderr;
        assert!(said.contains("open to everybody"), "{said}");
        grid.run(&format!("{daemon} --credentials absent")).exits(1);
    }
}

#[test]
fn a_gateway_serves_no_token_in_the_clear_and_a_client_trusts_no_other_authority() {
    let grid = Grid::up("--nodes 12");
    grid.run("authority create another").succeeds();
    let [ours, theirs] = ["grid", "another"].map(|it| ClientConfig::read(&grid.path(it).join("client.toml")).unwrap());
    for authority in [None, theirs.authority] {
        fs::write(grid.path("wrong.toml"), ClientConfig { authority, ..ours.clone() }.text().unwrap()).unwrap();
        assert_ne!(grid.run("--config wrong.toml --timeout 3s put leaked -- echo secret").code, Some(0));
    }
    grid.run("get leaked").exits(3);
}

#[tokio::test]
async fn the_map_which_every_drive_has_is_not_enough_to_sign_a_receipt() {
    let grid = Grid::up("--nodes 12");
    grid.run("put monday -- echo monday").succeeds();
    let gateway = grid.gateway();
    let root = gateway.look_up("monday".parse().unwrap(), None).await.unwrap();
    let receipt = gateway.query(vec![root.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
    grid.kill(&grid.names("coordinator"));
    let (_, stored) =
        FileRegistry::open(&grid.folder_of("coordinator-1")).unwrap().get(MAP_KEY).await.unwrap().unwrap();
    let of_map = decode_map(&stored).unwrap().receipt_key.clone();

    assert!(!of_map.issued(&receipt, receipt.domain));
    let authority = Authority::open(&grid.path("grid/authority")).unwrap();
    assert!(authority.token_key().receipt_key(&of_map).issued(&receipt, receipt.domain));
}
