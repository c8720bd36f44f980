// Starts the worker that runs a node.

import { proxy, type Remote, wrap } from "comlink";

import { Connections } from "./connections";

export interface NodeWorker<Api> {
  api: Remote<Api>;
  /** Pass it to the worker, which creates its `Links` from it. */
  connections: Remote<Connections>;
  terminate(): void;
}

/** `handleCrash` is called if the worker fails to load or throws an uncaught error. */
export function startNodeWorker<Api>(
  handleCrash: (message: string) => void,
  scriptUrl = new URL("worker.js", import.meta.url).href,
): NodeWorker<Api> {
  return wrapNodeWorker(new Worker(scriptUrl, { type: "module" }), handleCrash);
}

export function wrapNodeWorker<Api>(
  worker: Worker,
  handleCrash: (message: string) => void,
): NodeWorker<Api> {
  const connections = new Connections();
  const terminate = () => {
    worker.terminate();
    connections.closeAll();
  };
  worker.onerror = (event) => {
    terminate();
    handleCrash(event instanceof ErrorEvent ? event.message : "worker.js could not be loaded");
  };
  // Comlink turns the proxied object into a remote one when it crosses to the worker.
  const remoteConnections = proxy(connections) as unknown as Remote<Connections>;
  return { api: wrap<Api>(worker), connections: remoteConnections, terminate };
}
