// The first steps of a session, which index.html runs before main.js has arrived.

import moduleUrl from "../generated/viewer_bg.wasm";
import { getElement } from "../shared/dom";
import { formatError } from "../shared/format";
import { fetchRouters, type Routers } from "../shared/http";

/** How long a launch that knows the routers' URLs waits for current ones. */
const CONFIG_TIMEOUT_MS = 3000;

export interface LaunchedWorker {
  worker: Worker;
  /** Settles once the worker also has the routers' URLs. */
  module: Promise<WebAssembly.Module>;
}

declare global {
  interface Window {
    /** Absent once it is in use, or if the host's content security policy blocks inline.ts. */
    initialWorker?: LaunchedWorker;
    /** What earlier launches have loaded, so that a later one does not need the storefront. */
    viewerModule?: WebAssembly.Module;
    routers?: Routers;
  }
}

/** Runs here and not in the worker, because only the page's requests use its preloads. */
async function compileModule(): Promise<WebAssembly.Module> {
  try {
    // The bundler replaces the import with a URL, unlike the generated declaration.
    return (window.viewerModule ??= await WebAssembly.compileStreaming(
      fetch(moduleUrl as unknown as string),
    ));
  } catch (cause) {
    throw new Error(`the module viewer_bg.wasm could not be loaded: ${formatError(cause)}`, {
      cause,
    });
  }
}

/** During a storefront outage, returns the URLs of the previous launch. */
async function loadRouters(): Promise<Routers> {
  const previous = window.routers;
  const fetched = fetchRouters("../config.json").then((routers) => (window.routers = routers));
  if (previous === undefined) {
    return fetched;
  }
  const timeout = new Promise<Routers>((resolve) =>
    setTimeout(resolve, CONFIG_TIMEOUT_MS, previous),
  );
  return Promise.race([fetched.catch(() => previous), timeout]);
}

/** build.js copies the worker's script into the page, which saves a round trip. */
export function launchWorker(
  script = getElement("worker-script", HTMLScriptElement).text,
): LaunchedWorker {
  const url = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
  const worker = new Worker(url, { type: "module" });
  const configured = loadRouters().then((routers) => worker.postMessage(routers));
  const module = Promise.all([compileModule(), configured]).then(([module]) => module);
  // The session that takes the worker reports the error.
  module.catch(() => undefined);
  return { worker, module };
}

export function takeInitialWorker(): LaunchedWorker | undefined {
  const { initialWorker } = window;
  window.initialWorker = undefined;
  return initialWorker;
}
