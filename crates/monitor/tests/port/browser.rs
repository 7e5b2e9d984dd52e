use std::path::Path;

use serde_json::{Value, json};

use crate::{
    chromium,
    described::{ADMIN_TOKEN, TOKEN, serve},
    tab,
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

async fn run(script: &'static str) -> Value {
    let address = format!("http://{}/#token={ADMIN_TOKEN}", serve().await);
    tokio::task::spawn_blocking(move || tab::run(&address, script)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn figures_turn_stale_by_their_age_whatever_is_clicked() {
    let script = "
        let isCutOff;
        window.fetch = () => new Promise(() => isCutOff = true);
        byId('groups').firstElementChild.click();
        await until(() => isCutOff);
        const now = Date.now;
        Date.now = () => now() + 10 * 3600_000;
        await until(() => document.title.includes('hours'));
        dispatchEvent(new Event('resize'));
        const said = [document.title, byId('age').textContent];
        [Date.now, window.fetch] = [now, plainFetch];
        byId('groups').firstElementChild.click();
        await until(() => byId('trouble').hidden && document.title.startsWith('Degraded'));
        return said;";
    assert_eq!(run(script).await, json!(["Stale, 10 hours old · Gridvault", "These figures are 10 hours old."]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grid_that_refuses_backups_for_want_of_space_is_called_full() {
    let script = "
        amend(status => [status.health, status.writable, status.nodes[0].full_disks] = ['healthy', false, 1]);
        byId('groups').firstElementChild.click();
        await until(() => document.title.startsWith('Full'));
        return ['#verdict strong', '#fitness b', '#room b'].map(it => document.querySelector(it).textContent);";
    assert_eq!(run(script).await, json!(["The grid is full, and refuses backups", "Full", "Full"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dated_key_finds_its_job_which_shows_only_its_own_versions() {
    let script = "
        byId('find').value = 'client-3007/2027-01-01/orders.sql';
        byId('find').dispatchEvent(new Event('input'));
        await until(() => byId('range').textContent.endsWith('of 1'));
        byId('jobs').querySelector('button').click();
        await until(() => byId('versions').querySelector('table'));
        return [...byId('versions').querySelectorAll('.key')].map(it => it.textContent);";
    assert_eq!(run(script).await, json!(["client-3007/2027-01-01/orders.sql"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_tenant_over_its_quota_comes_first_and_the_others_can_be_opened() {
    let script = "
        byId('more-tenants').click();
        await until(() => byId('tenants').querySelectorAll('li').length === 58);
        const first = byId('tenants').querySelector('li');
        return [first.querySelector('b').textContent, first.querySelector('.bar i').style.width];";
    assert_eq!(run(script).await, json!(["tenant-3", "100%"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_be_a_token_gets_a_message() {
    let script = "
        byId('leave').click();
        byId('token').value = ' ключ ';
        byId('sign-in').requestSubmit();
        return byId('refusal').textContent;";
    assert!(run(script).await.as_str().unwrap().starts_with("That is no token"));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_four_nodes_down_the_advice_is_to_start_them_and_not_to_forget_them() {
    let script = "
        const status = await (await fetch('api/status', { headers: { Authorization: 'Bearer the-token' } })).json();
        [status.health, status.obstacle, status.supernodes[0].fragments] = ['unavailable', 'fragments', 8];
        status.nodes[0].up = status.nodes[1].up = false;
        return (await import('./summary.js')).advice(status).join(' ');";
    let advice = run(script).await;
    let advice = advice.as_str().unwrap();
    assert!(advice.starts_with("4 nodes down") && advice.contains("unless one of them returns"), "{advice}");
    assert!(!advice.contains("forget"), "{advice}");
}
