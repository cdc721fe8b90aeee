# overload-9101: probes jammed slow links, and got nodes removed

**Found by** an independent test of the system under load.

**How it showed.** Ctrl-C of eight shots behind 20 Mbit/s had not returned after 45 s, and 11 of 40 healthy nodes were removed for having no data path.

**Cause.** One retransmission made a connection count as blocked. The node then exchanged 64 KiB with seven witnesses every 0.7 s, and closed the connection.

**Fix.** A probe is one full packet. While retransmissions get through, a connection is blocked only after 3 s without progress.

**Cost.** On a full link, a broken path is found some seconds later.

**Test.** `ctrl-c-of-all-shots-across-a-slow-uplink-kills-no-node`, `ctrl-c-of-all-shots-on-slow-links-does-not-jam-the-farm`; `Blockages`.
