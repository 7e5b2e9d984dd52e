//! Runs a script in a page of a real browser, through its debugging pipe.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

use serde_json::{Value, json};

use crate::chromium;

/// What every script may use. `until` waits for a condition, and `amend` changes the status on its way to the page.
const PRELUDE: &str = "
    const byId = id => document.getElementById(id);
    const until = async holds => {
        for (let tries = 0; !holds(); tries++) {
            if (tries > 2400) throw Error(`never ${holds}: ${document.title} ${document.body.innerText}`);
            await new Promise(done => setTimeout(done, 50));
        }
    };
    const plainFetch = fetch;
    const amend = change => window.fetch = async (address, options) => {
        const reply = await plainFetch(address, options);
        if (!address.startsWith('api/status')) return reply;
        const status = await reply.json();
        change(status);
        return new Response(JSON.stringify(status));
    };
    await until(() => byId('source')?.textContent);";

/// Returns what `script` returns. It begins once the page shows a grid.
pub fn run(address: &str, script: &str) -> Value {
    let (profile, mut command) = (tempfile::tempdir().unwrap(), Command::new("sh"));
    command.args(["-c", r#"exec chromium --remote-debugging-pipe "$@" 3<&0 4>&1 </dev/null >&2"#, "sh"]);
    chromium::add_options(&mut command, profile.path());
    let mut browser = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut requests, replies) = (browser.stdin.take().unwrap(), BufReader::new(browser.stdout.take().unwrap()));
    let mut replies = replies.split(0).map(|reply| serde_json::from_slice::<Value>(&reply.unwrap()).unwrap());
    let mut call = |mut request: Value| {
        request["id"] = 1.into();
        write!(requests, "{request}\0").unwrap();
        let mut reply = replies.find(|reply| reply["id"] == 1).expect("chromium answers");
        assert!(reply["error"].is_null() && reply["result"]["exceptionDetails"].is_null(), "{reply}");
        reply["result"].take()
    };
    let tab = call(json!({"method": "Target.createTarget", "params": {"url": "about:blank"}}))["targetId"].take();
    let attached = call(json!({"method": "Target.attachToTarget", "params": {"targetId": tab, "flatten": true}}));
    let session = &attached["sessionId"];
    call(json!({"sessionId": session, "method": "Page.navigate", "params": {"url": address}}));
    let expression = format!("(async () => {{ {PRELUDE} {script} }})()");
    let params = json!({"expression": expression, "awaitPromise": true, "returnByValue": true});
    let mut outcome = call(json!({"sessionId": session, "method": "Runtime.evaluate", "params": params}));
    // The browser ends with its pipe.
    drop(requests);
    browser.wait().unwrap();
    outcome["result"]["value"].take()
}
