// A TV's remote control, which has only arrow keys, Enter and Back.

/** The token of this TV, in local storage. */
export const TELEVISION_TOKEN_KEY = "blindcast.tv.token.v1";

const BACK_KEYS = ["Escape", "Backspace", "BrowserBack", "GoBack", "XF86Back"];

export function isBackKey({ key }: KeyboardEvent): boolean {
  return BACK_KEYS.includes(key);
}

export function listFocusable(container: Element): HTMLElement[] {
  const elements = container.querySelectorAll<HTMLElement>("a[href], button, input, select");
  return [...elements].filter(
    (element) => element.offsetWidth > 0 && !element.matches(":disabled"),
  );
}

/** Focuses the nearest control of `container` in the direction of an arrow key. */
export function moveFocus(container: Element, { key }: KeyboardEvent): void {
  const from = (document.activeElement ?? container).getBoundingClientRect();
  const measureDistance = (element: HTMLElement) => {
    const to = element.getBoundingClientRect();
    const gaps: Partial<Record<string, number>> = {
      ArrowLeft: from.left - to.right,
      ArrowRight: to.left - from.right,
      ArrowUp: from.top - to.bottom,
      ArrowDown: to.top - from.bottom,
    };
    const {
      ArrowLeft: left = 0,
      ArrowRight: right = 0,
      ArrowUp: up = 0,
      ArrowDown: down = 0,
    } = gaps;
    const [ahead, isVertical] = [gaps[key] ?? -Infinity, key === "ArrowUp" || key === "ArrowDown"];
    // Left and right stay within a row. Up and down go to the next row, and then to its nearest control.
    const isReachable = ahead > -1 && (isVertical || Math.max(up, down) < 0);
    return isReachable ? ahead + (isVertical ? Math.max(left, right, 0) / 100 : 0) : Infinity;
  };
  const [nearest] = listFocusable(container)
    .map((element) => ({ element, distance: measureDistance(element) }))
    .filter(({ distance }) => distance < Infinity)
    .sort((first, second) => first.distance - second.distance);
  nearest?.element.focus();
}
