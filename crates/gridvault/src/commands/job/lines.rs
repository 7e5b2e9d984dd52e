//! A job's script on Windows. cmd.exe has no way to stop at a script's first failure, so each line is run by itself.

use anyhow::{bail, ensure};

/// Fails for a line in which a failure could go unnoticed, or which counts on the next having the same shell.
pub fn commands(script: &str) -> anyhow::Result<Vec<&str>> {
    let lines = Vec::from_iter(script.lines().map(str::trim).filter(|line| !line.is_empty()));
    for line in &lines {
        ensure!(
            !line.contains(char::is_control),
            "{line:?} has a control character; write a path between single quotes"
        );
        let unquoted = String::from_iter(line.split('"').step_by(2)).to_ascii_lowercase();
        let bare = ["^^", "^&", "^|", "&&", "||", ">&"].iter().fold(unquoted.clone(), |it, pair| it.replace(pair, ""));
        ensure!(!bare.contains(['|', '&']), "in `{line}`, | or & would hide a failure; give each command a line");
        let last = unquoted.rsplit("&&").next().unwrap_or_default().trim_start_matches([' ', '@']);
        match last.split([' ', '\\', '/', '.']).next().unwrap_or_default() {
            word if ["cd", "chdir", "pushd", "set"].contains(&word) || last.len() == 2 && last.ends_with(':') => {
                bail!("`{line}` would not outlast its line; join it to its command with &&")
            }
            _ => {}
        }
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_line_can_hide_a_failure_or_leave_the_next_in_another_folder() {
        let script =
            "dump > x 2>&1\r\n\n  cd /d D:\\x && del y\nrmdir z || echo ^& none\npowershell \"a | b\"\nsetx a b";
        assert_eq!(commands(script).unwrap().len(), 5);
        for line in ["dump | zip", "dump & zip", "cd x", "@CD\\x", "a && pushd x", "set A=1", "D:", "del C:\temp"] {
            assert!(commands(&format!("first\n{line}\nlast")).is_err(), "{line}");
        }
    }
}
