# A silent name server keeps a restarted router out

Each lookup took glibc's 5 s, and each connection attempt ended after 3 s. [Name resolution](../name-resolution.md) has the
fix. Test: `last_server_answers_beside_silent_or_denying_ones`.
