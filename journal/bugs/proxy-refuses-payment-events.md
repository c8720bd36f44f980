# The nginx site refuses payment events

The limit of 30 requests a second per address also applied to the payment provider, so half of 100 events a second got 429,
and their rentals did not start. Webhooks now have limits of their own, sized for 30,000 payments in 10 s, and a body limit
of 64 KiB. No limit at all was rejected, because anyone can post there. Test: `packaging/test-nginx`.
