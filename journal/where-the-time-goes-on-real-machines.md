# Where the time goes on real machines

## Questions

One machine of 32 cores cannot answer these, because the load generators fill it before the routers are busy.

1. Does a router sustain its share of `premiere-30k.toml` through a real network stack with TLS, range endpoint included, while another
   fails? Three routers and three load generators, each on a machine of 8 cores.
2. Where does a seek's time go in `population-internet.toml`, with 40,000 tabs, 12 routers, 15,000 premiere viewers and two power cuts? Were the
   tabs' and viewers' machines the limit? It needs 124 machines of 8 cores, and a rehearsal on 12 with the same load per machine.
3. Do 300 Chromiums behave in a premiere as the tabs and viewers of `bench` do? About 20 machines of 8 cores.
