use std::path::Path;

use crate::{
    chromium,
    described::{ADMIN_TOKEN, TOKEN, serve},
};

async fn open(view: &str, token: &str, picture: &str) -> String {
    let address = format!("http://{}/{view}#token={token}", serve().await);
    let picture = Path::new(env!("CARGO_TARGET_TMPDIR")).join(picture);
    tokio::task::spawn_blocking(move || chromium::open(&address, &picture)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn among_a_thousand_nodes_the_page_shows_all_and_names_those_that_matter() {
    let page = open("?grid", TOKEN, "page-of-1000-nodes.png").await;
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
    let page = open("", "a-guess", "page-refused.png").await;
    assert!(page.contains("that is not the token") && !page.contains("node-"));
}

#[tokio::test(flavor = "multi_thread")]
async fn among_12_000_clients_the_page_opens_on_those_that_need_attention() {
    let page = open("", ADMIN_TOKEN, "page-of-12000-clients.png").await;
    assert!(page.contains("<title>Degraded · 4 overdue, 3 failed, 1 flagged") && page.contains("<b>11,994</b>"));
    assert_eq!(page.matches("aria-haspopup").count(), 7);
    assert!(page.contains("tenant-299") && page.contains("292 more") && page.contains(" days</b> until full"));
    assert!(
        page.contains("class=\"key\">&lt;img src=x&gt;") && !page.contains("<img src=\"x\""),
        "a key is shown as text"
    );
}
