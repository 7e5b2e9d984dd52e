# 5722. Other machines' pauses hid a starved node

**Who found it.** The simulated night, with 12% of the nodes' time stolen in spells of 20 to 200 ms.

**How it showed.** Starved nodes were found after 3.1 to 5.6 s, or only once they had fallen far behind. Every commit waited meanwhile.

**The cause.** A heartbeat counted as late beyond eight times the median node's worst of its last 16. That guards against all nodes turning late at once. With stolen
time every node has some pause among 16, so the allowance was 0.7 to 0.9 s, and a starved node answers within 0.6 s.

**The fix.** No single delay tells the two apart, but the next one does: a machine that has paused is prompt when it is asked again at once. So a node is asked again at once
after any delay over 0.1 s, or over eight times the median node's present one. It is starved once such delays in a row add up to the silence that makes a node down, each
counting for half a second at most. After three it is no stand-in, and clients leave it.

**The tests** are the cases "starved, where all pause" and "pausing for longer than all" of `each_trouble_gets_its_verdict`.
