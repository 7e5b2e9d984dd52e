# 1882. The last runs on 1,008 nodes

**The questions,** for the program that is to be released:

1. Does a node of 252 do 85% of a node of 24, and one of 1,008 do 75%?
2. Do 12,000 clients on 252 nodes, and 50,000 on 1,008, get through nights of 59 MB/s a node with collection, a kill, a freeze, their repair and growth by a sixth?
3. What does a node do at a hard disk's rates?

168 machines of two cores answer all but the 50,000, whose load needs four cores each.
