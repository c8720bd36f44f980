// The routers of an audience, and the film that its volunteers store.

import { Deployment } from "../../tests/support/deployment.js";
import { generateFilm } from "../../tests/support/film.js";
import { waitUntil } from "../../tests/support/wait.js";

/** Covers the start of the browsers on all machines. */
const VOLUNTEER_TIMEOUT_MS = 600_000;

/** Noise keeps the encoder at the requested bitrate. */
const FILM_SOURCE = "testsrc2=size=640x360:rate=25,noise=alls=20:allf=t";

/** Prints the routers' URLs, and the film's link once all volunteers are online and have saved it. */
export async function runRouters(ip, { routers, tabs, catalog }, termination) {
  const deployment = new Deployment();
  try {
    const settings = `uplink_mbit_s = ${routers.uplink_mbit_s}\n[limits]\nhas_address_limits = false`;
    await deployment.startRouters({ routerCount: routers.count, host: ip, settings });
    console.log(JSON.stringify({ routers: deployment.routerUrls.join() }));
    const path = await generateFilm(deployment.directory, {
      chapterTitles: ["One"],
      chapterDurationS: catalog.title_duration_s,
      keyframeIntervalS: catalog.segment_duration_s,
      source: FILM_SOURCE,
      videoKbitS: 1000 * catalog.video_mbit_s,
    });
    await waitUntil(
      `${tabs.count} tabs are online`,
      async () => (await deployment.runCommand("status")).tab_count >= tabs.count,
      VOLUNTEER_TIMEOUT_MS,
    );
    const { link } = await deployment.runCommand("upload", path, "--no-renditions");
    console.log(JSON.stringify({ link }));
    await termination;
  } finally {
    await deployment.stop();
  }
}
