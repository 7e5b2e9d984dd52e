//! What a source says of its data reaches its version's facts, wherever in the stream it says so.

use futures::stream;
use gridvault_api::{Completeness, Doubt};
use gridvault_client::{Findings, Piece, PutOptions};

use crate::{grid::Grid, ledger, noise};

#[tokio::test(start_paused = true)]
async fn findings_add_up_and_change_no_address() {
    for bytes in [0, 100, 300_000] {
        let (client, data) = (Grid::default().client(), Piece::Data(noise("findings", bytes).into()));
        let early = Findings { has_omissions: true, ..Findings::of_doubt(Doubt::MountMissing) };
        let late = Findings { missing_mounts: vec![b"/data".into()], ..Findings::of_doubt(Doubt::KeptChanging) };
        let pieces = [Piece::Findings(early.into()), data.clone(), Piece::Findings(late.into())];
        let options = PutOptions { findings: Findings { mount_above: 2, ..Findings::default() }, ..Default::default() };
        let told = client.put_pieces(&ledger(), stream::iter(pieces.map(Ok)), options.clone()).await.unwrap().root;
        let facts = told.facts;
        assert_eq!((facts.completeness, facts.doubt), (Completeness::Incomplete, Some(Doubt::MountMissing)));
        assert_eq!((facts.missing_mounts.len(), facts.mount_above), (1, 2));

        let silent = client.put_pieces(&ledger(), stream::iter([Ok(data)]), options).await.unwrap().root;
        assert!(silent.facts.is_sound() && silent.facts.missing_mounts.is_empty(), "a put inherits no finding");
        assert_eq!(silent.address, told.address);
    }
}
