// Part of index.html, so that the handshakes with routers overlap the download of all other files.

import { launchWorker } from "./launch";

window.initialWorker = launchWorker();
