// The player on a TV, which the page in `tv` opens.

import { getElement } from "../shared/dom";
import { setViewerToken } from "../shared/http";
import { OfferDialog } from "../shared/offer-dialog";
import {
  isBackKey,
  listFocusable,
  moveFocus,
  TELEVISION_TOKEN_KEY,
} from "../shared/remote-control";
import { formatRentedOffers, type TitleState } from "../shared/rentals";
import { readItem } from "../shared/storage";
import { focusPlayer } from "./focus";
import { showOnlyPlayer } from "./presentation";

export const IS_TELEVISION = new URLSearchParams(location.search).has("tv");

const player = getElement("player", HTMLElement);

/** Offers are rented on a phone, for which the TV's page shows a QR code. */
export class TelevisionOffers extends OfferDialog {
  readonly #titleId: string;
  #rentedOffers = "";

  constructor(titleId: string, refresh: () => Promise<void>) {
    super(refresh);
    this.#titleId = titleId;
    setViewerToken((readItem(TELEVISION_TOKEN_KEY) as string | null) ?? "");
    showOnlyPlayer("television");
    document.addEventListener("keydown", handleKey, { capture: true });
    focusPlayer();
    // A message's button takes Enter at once.
    const action = getElement("overlay-action", HTMLElement);
    new MutationObserver(
      () => document.activeElement === player && !action.hidden && action.focus(),
    ).observe(action, { attributeFilter: ["hidden"] });
  }

  override setState(state: TitleState): void {
    super.setState(state);
    this.#rentedOffers = formatRentedOffers(state);
  }

  override showOffers(): void {
    const query = new URLSearchParams({ title: this.#titleId, rented: this.#rentedOffers });
    location.replace(`../tv/?${query.toString()}`);
  }
}

/** Back closes the settings, then leaves the controls, and then the player. */
function goBack(focused: Element | null): void {
  const settingsButton = getElement("settings-button", HTMLElement);
  if (settingsButton.ariaExpanded === "true") {
    settingsButton.click();
    settingsButton.focus();
  } else if (getElement("controls", HTMLElement).contains(focused)) {
    focusPlayer();
  } else {
    history.back();
  }
}

/** On the picture and the scrubber, left and right remain the shortcuts that skip. */
function handleKey(event: KeyboardEvent): void {
  const [{ key }, focused] = [event, document.activeElement];
  const isOnPicture = focused === player || focused === document.body;
  const isSideways = key === "ArrowLeft" || key === "ArrowRight";
  const settings = getElement("settings", HTMLElement);
  if (isBackKey(event)) {
    event.stopPropagation();
    goBack(focused);
  } else if (key === "Enter" && (isOnPicture || focused?.id === "position")) {
    getElement("play", HTMLElement).click();
  } else if (key === "Enter" && focused instanceof HTMLInputElement) {
    focused.click();
  } else if (
    !key.startsWith("Arrow") ||
    (isSideways && (isOnPicture || focused?.id === "position"))
  ) {
    return;
  } else if (isSideways && focused instanceof HTMLSelectElement) {
    // Browsers differ in whether these keys change a closed menu.
    const index = focused.selectedIndex + (key === "ArrowLeft" ? -1 : 1);
    focused.selectedIndex = Math.min(Math.max(index, 0), focused.length - 1);
    focused.dispatchEvent(new Event("change"));
  } else if (isOnPicture) {
    (
      listFocusable(getElement("overlay", HTMLElement))[0] ?? getElement("play", HTMLElement)
    ).focus();
  } else if (!settings.hidden && !settings.contains(focused)) {
    listFocusable(settings)[0]?.focus();
  } else {
    moveFocus(settings.hidden ? player : settings, event);
  }
  event.preventDefault();
}
