# 1106. Three kinds of text had two meanings, and the wrong one was taken

**White space.** The usual list for macOS has the line `Icon`, two carriage returns and a line feed. Trimming all white
space made that `Icon`, and left out every folder of that name in silence. Now a line's end takes one carriage return, as
in git, and only spaces, tabs, line feeds and no-break spaces are trimmed. Other white space at an end may be a slip or
part of the name. Taking it literally would store what was to stay out, so it is refused unless it is escaped.

**`./tmp`, typed in a subfolder.** `../x` began at the current folder and `./x` at the top. Always refusing would stop a
cron job that runs in `/root` and backs up `/` without `./proc`. So it is refused only if the current folder lists that
name, or the name has a wildcard. The folder is listed and nothing is looked up, since what is excluded may hang.

**A listed path.** With one file named `n` and a line feed, and another named `n\n`, the first one's listing restored the
second. Preferring the listed form would do the same to the paths of `--json`. Such a path is refused, and the message
gives a spelling for each. If a third name takes that spelling too, the directory can still be restored.

**Tests.** `exclusions/tests.rs`, `left_out.rs` and `restoring.rs`.
