// An SMTP server on loopback, which requires a password.

import { once } from "node:events";
import { buffer } from "node:stream/consumers";

import PostalMime from "postal-mime";
import { SMTPServer } from "smtp-server";

/** Returns its URL, and the list to which it adds each mail with its envelope's `recipients`. */
export async function startMailServer(cluster) {
  const mails = [];
  const server = new SMTPServer({
    disabledCommands: ["STARTTLS"],
    disableReverseLookup: true,
    closeTimeout: 100,
    onAuth: ({ username, password }, _, done) =>
      done(password === "p@ss" ? null : new Error("wrong password"), { user: username }),
    async onData(stream, { envelope }, done) {
      const recipients = envelope.rcptTo.map(({ address }) => address);
      mails.push({ ...(await PostalMime.parse(await buffer(stream))), recipients });
      done();
    },
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  cluster.addCleanup(() => server.close());
  return { url: `smtp://films:p%40ss@127.0.0.1:${server.server.address().port}`, mails };
}
