// The browser's prompt before the page closes with work that it would lose.

const controller = new AbortController();

export function preventUnloadWhile(hasUnsavedWork: () => boolean): void {
  const handleUnload = (event: Event) => hasUnsavedWork() && event.preventDefault();
  addEventListener("beforeunload", handleUnload, { signal: controller.signal });
}

export function allowUnload(): void {
  controller.abort();
}
