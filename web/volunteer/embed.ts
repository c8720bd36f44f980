// <script src="https://VOLUNTEER_ORIGIN/embed.js" async></script> inserts the volunteer page.
// The frame keeps the store and the connections out of the embedding site's origin.

// A classic script shares its top-level scope with the embedding page.
{
  const script = document.currentScript;
  if (!(script instanceof HTMLScriptElement)) {
    throw new Error('embed.js must be loaded by a script element without type="module"');
  }
  const frame = document.createElement("iframe");
  frame.src = new URL("./", script.src).href;
  frame.title = "Volunteer for Blindcast";
  frame.style.cssText = "width:100%;max-width:44rem;height:32rem;border:0;border-radius:8px";
  addEventListener("message", (event: MessageEvent<{ blindcastHeight: number }>) => {
    if (event.source === frame.contentWindow) {
      frame.style.height = `${event.data.blindcastHeight}px`;
    }
  });
  script.after(frame);
}
