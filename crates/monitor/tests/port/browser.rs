use serde_json::{Value, json};

use crate::{
    chromium,
    described::{ADMIN_TOKEN, READER_TOKEN, TOKEN, serve},
    tab,
};

async fn open(view: &str, token: &str) -> String {
    let address = format!("http://{}/{view}#token={token}", serve().await);
    tokio::task::spawn_blocking(move || chromium::open(&address)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn among_a_thousand_nodes_the_page_shows_all_and_names_those_that_matter() {
    let page = open("?grid", TOKEN).await;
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
    let page = open("", "a-guess").await;
    assert!(page.contains("that is not the token") && !page.contains("node-"));
}

#[tokio::test(flavor = "multi_thread")]
async fn among_12_000_clients_the_page_opens_on_those_that_need_attention() {
    let page = open("", ADMIN_TOKEN).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn with_four_nodes_down_and_blocks_out_of_reach_the_first_advice_is_to_start_them() {
    let script = "
        amend(status => {
            [status.health, status.lost_blocks] = ['unavailable', 7];
            status.nodes[0].up = status.nodes[1].up = false;
        });
        byId('groups').firstElementChild.click();
        await until(() => document.title.startsWith('Unavailable'));
        return byId('fitness').querySelector('.faint').textContent;";
    let advice = run(script).await;
    assert!(advice.as_str().unwrap().starts_with("4 nodes down"), "{advice}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_has_never_been_used_shows_no_versions_of_other_tokens() {
    let script = "
        [...byId('jobs').querySelectorAll('button')].find(it => it.textContent === 'client-9007').click();
        await until(() => !byId('versions').textContent.startsWith('Listing'));
        return byId('versions').textContent;";
    assert_eq!(run(script).await, "The grid has no version that this token has stored.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_sees_one_domain_is_told_that_only_that_one_is_counted() {
    let script = "
        const shown = async token => {
            byId('leave').click();
            location.hash = `token=${token}`;
            await until(() => !byId('night').hidden);
            return byId('verdict').innerText;
        };
        window.fetch = async (address, options) => {
            const reply = await plainFetch(address, options);
            if (!address.startsWith('api/jobs')) return reply;
            const night = await reply.json();
            // The described default domain has one job in trouble.
            if (night.expected < 100) night.counts.overdue = night.counts.failed = 0;
            return new Response(JSON.stringify(night));
        };
        return [await shown('a-reader-of-the-default-domain'), await shown('the-token')];";
    let shown = run(script).await;
    let [reader, watcher] = [0, 1].map(|at| shown[at].as_str().unwrap());
    assert!(reader.starts_with("No backup is overdue in the domain default"), "{reader}");
    assert!(reader.contains("Other domains are not counted"), "{reader}");
    assert!(watcher.starts_with("4 overdue") && !watcher.contains("domain"), "{watcher}");
    let page = open("", READER_TOKEN).await;
    assert!(page.contains("1 overdue, 1 failed in the domain default · Gridvault</title>"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grid_without_a_coordinator_is_not_called_healthy() {
    let script = "
        const { headline } = await import('./summary.js');
        const healthy = { health: 'healthy', writable: true, nodes: [] };
        return [null, 'one'].map(coordinator => headline({ ...healthy, coordinator }).slice(0, 2).join(' '));";
    assert_eq!(run(script).await, json!(["warn No coordinator", "good Healthy"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_grid_view_gives_lower_bounds_for_reads_for_writes_and_for_the_time_left() {
    let page = open("?grid", TOKEN).await;
    let text = String::from_iter(page.split('<').filter_map(|part| Some(part.split_once('>')?.1)));
    let margins = "2nodesor2hostsor2racksat once, and still read every backup2nodesor2hostsor1rackand still take new";
    assert!(text.contains(margins) && text.contains("left, for at least 2 hours"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_one_user_has_opened_stays_for_the_next() {
    let script = "
        byId('jobs').querySelector('button').click();
        await until(() => byId('versions').querySelector('table, .empty') && byId('client').open);
        location.hash = 'token=the-token';
        await until(() => byId('find').hidden);
        return [byId('client').open, document.body.textContent.includes('client-')];";
    assert_eq!(run(script).await, json!([false, false]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_versions_have_all_gone_for_another_tokens_says_so() {
    let script = "
        byId('find').value = 'shared';
        byId('find').dispatchEvent(new Event('input'));
        await until(() => byId('range').textContent.endsWith('of 2'));
        return [...byId('jobs').querySelectorAll('.state')].map(it => it.textContent).sort();";
    assert_eq!(run(script).await, json!(["Done", "No version left"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_dead_node_and_no_coordinator_the_first_view_says_to_start_both() {
    let script = "
        amend(status => Object.assign(status, { coordinator: null, writable: false, obstacle: 'coordinator', unreported_supernodes: 3 }));
        byId('groups').firstElementChild.click();
        await until(() => byId('fitness').querySelector('p.bad'));
        return [byId('verdict').className, byId('fitness').querySelector('.faint').textContent];";
    let shown = run(script).await;
    let advice = shown[1].as_str().unwrap();
    assert!(advice.contains("Start them again") && advice.contains("No coordinator is active"), "{advice}");
    assert_eq!(shown[0], "headline bad");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_left_to_move_includes_the_planned_moves() {
    let script = "
        const status = await (await fetch('api/status', { headers: { Authorization: 'Bearer the-token' } })).json();
        [status.pending_bytes, status.planned.bytes] = [40 * 2 ** 20, 90 * 2 ** 20];
        (await import('./summary.js')).showSummary(status);
        return byId('repair').querySelector('.figure b').textContent;";
    assert_eq!(run(script).await, "130 MiB");
}
