# Client timeouts and retries on slow links

*2027-01-04*

## How we knew

At 1,000 nodes the bytes of a first night were sent 3.1 times, with stalls of up to 88 s. A client gave up each call's
first attempt after 15 s, its second after 30 s, and sent everything again each time, though the gateway's pulse never
stopped. A slow link does the same on one machine, since the calls of a window share it and all end late. So we put a
proxy that throttles between one client and a local grid.

| 50 MB of noise, once each | bc01cbb: MB on the link, seconds | Now |
|---|---|---|
| `put` at 1 MB/s | 58, 59 (and on another grid 83, 83) | 50, 51 |
| `get` at 1 MB/s | 98, 98 | 50, 50 |
| `put` at 0.5 MB/s | 131, 262 | 50, 101 |
| `get` at 0.5 MB/s | 134, 269 | 50, 100 |

## What we did

A write or a read now gets 60 s at first, or a quarter of `--timeout` if that is less, but 15 s at least. Other calls
cost little to repeat, and keep their 15 s. A gateway that gets most of a request through in each pass used to try the
rest for 15 s, because its client would then be gone. It now does so for the same 60 s. Each such pass more than halves
what is left, so there are few.

That was too much at first, as seed 56 later showed. One message of a write was lost, and the gateway sent it again 30 s
after all the others had been answered, when its client had long gone: three blocks of garbage after the last
collection. So past 15 s a pass counts only if some answer came in its last 5 s.

No rule rests on either time. Nor does failover: a gateway that is dead, frozen or cut off from its client loses its
pulse in 1.5 s, and one that is cut off from a leader gives up by itself. The limit is only for one that beats and never
answers, which now holds a transfer for 60 s. To see whether the limit had been rescuing anything, we ran 760 storms
with 60 s for all calls. None failed, no attempt reached the limit, and the longest took 20 s.

We also thought of counting from the session's last success, and of learning the limit from earlier calls. Neither helps
a small backup, which is one write.

## Open

- We have not run 1,000 nodes again, so we do not know how much of the 3.1 this was. Terms that end under a write also
  make it go again.
- Below about 0.3 MB/s, what a backup has in flight takes over a minute, and some goes twice. The window should follow
  the link's rate.
- At bc01cbb, at 0.5 MB/s and with epochs of 10 s, a backup failed because its receipts expired. We think that renewals
  wait behind writes on the link, and have not mended that. Epochs are usually hours, but `gc` goes through several in
  seconds.
