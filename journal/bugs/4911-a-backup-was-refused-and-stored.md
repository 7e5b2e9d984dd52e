# 4911. A backup was said to be refused, and was stored

Found by the simulator's random runs: seed 250 at d1f13372. The reply to a commit was lost, the token was revoked, and the next gateway refused the client before
a second attempt was made. The client counted one attempt, and so took the refusal for that attempt's answer.

It now counts the attempts that were sent and not refused for good. With the cure alone, the seed's trace is the same, and the backup is in doubt.
`a_refusal_between_two_attempts_leaves_the_first_in_doubt` shows it.
