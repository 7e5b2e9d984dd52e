use std::path::Path;

use crate::{
    chromium,
    described::{TOKEN, serve},
};

async fn open(token: &str, picture: &str) -> String {
    let address = format!("http://{}/#token={token}", serve().await);
    let picture = Path::new(env!("CARGO_TARGET_TMPDIR")).join(picture);
    tokio::task::spawn_blocking(move || chromium::open(&address, &picture)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn among_a_thousand_nodes_the_page_shows_all_and_names_those_that_matter() {
    let page = open(TOKEN, "page-of-1000-nodes.png").await;
    assert!(page.contains("<title>Degraded") && page.contains("998 of 1,000 up"));
    assert_eq!(page.matches("class=\"leaf ").count(), 1524);
    assert_eq!(page.matches("--full:").count(), 1000);
    assert!(page.contains("<td>node-777</td><td>down</td>") && page.contains("<td>node-402</td><td>disk failed</td>"));
    assert!(page.contains("Waits for nodes to return") && page.contains("8 minutes"));
    assert!(page.matches("<tr").count() < 12);
    assert!(page.contains("<td>&lt;img src=x&gt;"), "a name is shown as text");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_token_gets_the_sign_in_form_and_nothing_else() {
    let page = open("a-guess", "page-refused.png").await;
    assert!(page.contains("that is not the token") && !page.contains("node-"));
}
