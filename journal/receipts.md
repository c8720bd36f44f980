# Receipts

## Problem

A viewer's rentals were a cookie and a link that the viewer had to save. Positions stayed in one browser. These options were compared by reasoning.

| Question | Options | Choice |
| --- | --- | --- |
| What triggers a mail | A row that each purchase inserts, or a job that looks for purchases of the viewers who have given an address | The job. A purchase costs no further query, and the address can be given before or after it |
| The link | The viewer's own token, which the storefront does not store, or a new token | A new one, as an alias of the viewer. A restore from before the mail loses it |
| Whose positions are stored | Everyone's, or those of rentals with a receipt | Only those. Other viewers stay unobserved, and a premiere's 30,000 players do not all write |
| Which position wins | The storefront's, or the later one by the devices' clocks | The later one, because a page's last request can be lost |
| Several instances | A lease for the job, or one for each receipt | `retry_at` in the address's row. A crash after the server's acceptance repeats the mail |

## Limits

A purchase is named in one accepted mail, so nobody can send more mails than they have payments and vouchers. A mistyped address therefore gets the link, and
the viewer gets no second receipt. Confirming the address first would be a mail without a purchase.

The test uses Nodemailer's SMTP server with a password and without TLS. No provider's server has been tried.
