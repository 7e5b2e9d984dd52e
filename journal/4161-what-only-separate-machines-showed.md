# 4161. What only separate machines showed

[4160](4160-the-night-on-separate-machines.md) has the runs.

## A starved gateway, by another name

**Problem.** With 48 nodes on separate machines, 2 to 4% of commits took 10 to 80 s from the moment that two nodes starved. That is the share of those two among the gateways, and no call at any other
gateway took over 10 s. A starved one still had as many clients as its neighbours. On one machine this never happened.

The grid names slow gateways as they advertise themselves, which was by address. The clients' configuration had host names, and a client compared the two as text. `gridvault local` spells both alike.

| Option | Verdict |
|---|---|
| **A hello says what the grid calls the gateway that answers** | Chosen. It also holds behind a name with several addresses, a proxy or a NAT. |
| A hello says whether its own gateway is slow | A starved gateway is late with that, so the client asks another, which must then name it. |
| The client resolves both names | It needs the same name service as the nodes, and fails behind a proxy. |

My first guess was that the map had not marked the nodes as starved.
