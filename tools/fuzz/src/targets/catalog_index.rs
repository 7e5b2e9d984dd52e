//! The whole stream of a directory, read through its footer and its index as a restore of some paths does. A second part
//! of the input is one more such path.

use std::{future::ready, ops::Range};

use futures::FutureExt;
use gridvault_client::Piece;
use gridvault_directory::{Browser, Encoded, Entry};

use crate::input::{join, split};

pub fn run(input: &[u8]) {
    let parts = split(input);
    let (input, typed) = (parts[0], String::from_utf8_lossy(parts.get(1).copied().unwrap_or(b"e/*")).into_owned());
    let stream = input.to_vec();
    let read = move |range: Range<u64>| ready(Ok(stream[range.start as usize..range.end as usize].to_vec())).boxed();
    let browse = async {
        let browser = Browser::new(Box::new(read), input.len() as u64).await?;
        drop(browser.children("a".as_ref()).await);
        let choice = browser.choose(&["a/c".into(), typed.into()]).await?;
        Encoded::new(choice.catalog.entries(), input.len() as u64).decode().unwrap();
        gridvault_directory::Result::<()>::Ok(())
    };
    drop(browse.now_or_never().unwrap());
}

pub fn seeds() -> Vec<Vec<u8>> {
    let entries = [(0, ""), (1, "a"), (2, "b"), (2, "c"), (3, "d"), (1, "e"), (2, "f"), (2, "g"), (1, "h")];
    let entries = entries.map(|(depth, name)| Entry { depth, name: name.as_bytes().into(), ..Entry::default() });
    let data = |piece| if let Piece::Data(data) = piece { data.to_vec() } else { Vec::new() };
    [1, 1000]
        .map(|page_bytes| {
            let pieces = Encoded::new(&entries, 0).into_pieces_with(page_bytes).unwrap();
            join([pieces.into_iter().flat_map(data).collect(), br"**/{[f-g],\x62}*".into()])
        })
        .into()
}
