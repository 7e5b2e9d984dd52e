# 5105. A stalled endpoint destroyed a newer object

**Who found it.** Tests of the control plane on real processes, which froze an endpoint behind HAProxy, or cut one off.

**How it showed.** Every call of the client succeeded. When the endpoint came back, an old DELETE removed the newer object, and an old PUT replaced it. The same
held for parts, tags, legal holds and a bucket's settings.

**The cause.** The endpoint looked the key up when it got round to it, and again after each conflict.

**The fix and its tests** are in [5100](../5100-late-s3-requests.md).
