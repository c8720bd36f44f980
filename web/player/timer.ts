// A timer that runs on time in a hidden page, whose own timers may run only once a minute.

const WORKER_SCRIPT =
  "onmessage = ({ data, ports: [port] }) => setTimeout(() => port.postMessage(null), data)";

let worker: Worker | undefined;

/** Browsers throttle neither a worker's timers nor its messages. */
export function sleep(durationMs: number): Promise<void> {
  worker ??= new Worker(
    URL.createObjectURL(new Blob([WORKER_SCRIPT], { type: "application/javascript" })),
  );
  const { port1: port, port2: workerPort } = new MessageChannel();
  worker.postMessage(durationMs, [workerPort]);
  return new Promise((resolve) => {
    port.onmessage = () => {
      port.close();
      resolve();
    };
  });
}
