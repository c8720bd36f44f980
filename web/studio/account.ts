// Joining, unlocking and restoring. The browser stores the key only under its passphrase.

import { del, get, set, update } from "idb-keyval";

import type { NodeWorker } from "../driver/node-worker";
import { createElement } from "../shared/dom";
import { formatBytes } from "../shared/format";
import {
  confirmAction,
  type Content,
  createBlock,
  createButton,
  createCard,
  createField,
  createForm,
  createText,
  saveFile,
} from "./controls";
import { Session, type StudioConfig } from "./session";
import { allowUnload } from "./unload-guard";
import type { StudioWorker } from "./worker";

const STORAGE_KEY = "v1/key";
/** Marks, in the session storage, a page that reloads because it has lost its key. */
const KEY_LOSS_FLAG = "has-lost-key";
const KEY_LOSS_TEXT =
  "Another Studio page has removed or replaced the key, so this one has stopped its work and dropped its unsaved input.";
const MAX_KEY_FILE_LENGTH = 1 << 20;

interface StoredKey {
  protectedKey: string;
  /** Whether the member has confirmed keeping the recovery code. */
  isBackedUp: boolean;
}

function createPassphraseInput(autocomplete: AutoFill = "current-password"): HTMLInputElement {
  return createElement("input", { type: "password", required: true, autocomplete });
}

/** Returns two fields, and a function that reads the passphrase if they agree. */
function createNewPassphraseFields(): [HTMLElement[], () => string] {
  const [first, second] = [
    createPassphraseInput("new-password"),
    createPassphraseInput("new-password"),
  ];
  const readPassphrase = () => {
    if (first.value !== second.value) {
      throw new Error("the two passphrases differ");
    }
    return first.value;
  };
  const hint = "At least 10 characters. A few unrelated words work well.";
  return [
    [createField("New passphrase", first, hint), createField("Repeat it", second)],
    readPassphrase,
  ];
}

export async function hasStoredKey(): Promise<boolean> {
  return (await get(STORAGE_KEY)) !== undefined;
}

export class Account {
  /** The stored key as this page last unlocked or wrote it. */
  #protectedKey?: string;
  /** Carries the public key of a newly stored key, or null after a removal. */
  readonly #channel = new BroadcastChannel("stored-key");

  constructor(
    readonly worker: NodeWorker<StudioWorker>,
    readonly config: StudioConfig,
    readonly view: HTMLElement,
  ) {}

  /** Resolves when the member is unlocked and has a backup of the key. */
  async signIn(invitationLink?: string): Promise<Session> {
    const stored = await get<StoredKey>(STORAGE_KEY);
    const session = await new Promise<Session>((resolve, reject) => {
      if (stored) {
        this.#showUnlock(resolve);
      } else if (invitationLink) {
        this.#showJoin(invitationLink, resolve).catch(reject);
      } else {
        this.#showRestore(resolve);
      }
    });
    this.#channel.onmessage = ({ data }) => {
      if (data !== session.records.publicKey) {
        this.#handleKeyLoss();
      }
    };
    const key = await get<StoredKey>(STORAGE_KEY);
    if (key?.protectedKey !== this.#protectedKey) {
      this.#handleKeyLoss();
    } else if (key && !key.isBackedUp) {
      await new Promise((resolve) => this.#showBackup(session, resolve));
      // Another page may have changed the passphrase meanwhile.
      await update<StoredKey | undefined>(
        STORAGE_KEY,
        (latest) => latest && { ...latest, isBackedUp: true },
      );
    }
    return session;
  }

  createSettings(session: Session): Content[] {
    const current = createPassphraseInput();
    const [fields, readPassphrase] = createNewPassphraseFields();
    const changePassphrase = async () => {
      await this.#storeKey(await this.#unlockStoredKey(current.value), readPassphrase(), true);
      return "Changed. Earlier key files keep their passphrase.";
    };
    const [confirmation, code] = [
      createPassphraseInput(),
      createElement("code", { className: "recovery-code", hidden: true }),
    ];
    const showCode = async () => {
      [code.textContent, code.hidden] = [await this.#unlockStoredKey(confirmation.value), false];
    };
    const removeKey = async () => {
      const consequence =
        "Your films stay saved. You need your recovery code or key file to open them again.";
      if (await confirmAction("Remove your key from this browser?", consequence, "Remove")) {
        await session.records.deleteAll("thumbnail", "");
        await session.records.deleteAll("step", "");
        await del(STORAGE_KEY);
        this.#channel.postMessage(null);
        this.#stopPage();
        location.assign("./");
      }
    };
    return [
      createElement("h1", {}, "Your key"),
      createBlock(
        "grid",
        createCard(
          "Back up, or use another computer",
          createText(
            "Open Studio there with your recovery code, or with your key file and its passphrase.",
          ),
          createForm("Show recovery code", showCode, createField("Passphrase", confirmation), code),
          createBlock(
            "row",
            this.#createKeyFileButton(),
            createButton("Remove from this browser", removeKey, "danger"),
          ),
        ),
        createCard(
          "Your passphrase",
          createForm(
            "Change passphrase",
            changePassphrase,
            createField("Current passphrase", current),
            ...fields,
          ),
        ),
      ),
      createElement(
        "p",
        { className: "muted small" },
        "Your public key, by which the operator and other members know you: ",
        createElement("code", {}, session.records.publicKey),
      ),
    ];
  }

  /** No prompt may keep a page open whose key the browser no longer has. */
  #stopPage(): void {
    allowUnload();
    this.worker.terminate();
    document.body.inert = true;
  }

  #handleKeyLoss(): void {
    this.#stopPage();
    location.reload();
    sessionStorage.setItem(KEY_LOSS_FLAG, "true");
  }

  #showPanel(heading: string, introduction: string, ...children: Content[]): void {
    const card = createBlock("card stack", ...children);
    const title = createElement("h1", { dir: "auto" }, heading);
    const notice = sessionStorage.getItem(KEY_LOSS_FLAG)
      ? createText(KEY_LOSS_TEXT, "notice warning")
      : "";
    sessionStorage.removeItem(KEY_LOSS_FLAG);
    this.view.replaceChildren(
      createBlock("narrow stack", notice, title, createText(introduction, "lede"), card),
    );
    card.querySelector("input")?.focus();
  }

  async #showJoin(link: string, finish: (session: Session) => void): Promise<void> {
    const { name, quota_bytes: quotaBytes } = await this.worker.api.readInvitation(link);
    const [fields, readPassphrase] = createNewPassphraseFields();
    const recoveryCode = await this.worker.api.generateRecoveryCode();
    let hasStoredKey = false;
    const join = async () => {
      if (!hasStoredKey && (await get(STORAGE_KEY))) {
        throw new Error("another Studio page has stored a key meanwhile: reload this one");
      }
      // The key is stored first, because routers may enroll it even if their answer is lost.
      await this.#storeKey(recoveryCode, readPassphrase(), false);
      hasStoredKey = true;
      const session = await this.#openSession(recoveryCode);
      await session.studio.acceptInvitation(link).catch(async (error: unknown) => {
        if ((error as Error).name === "RefusedError") {
          await del(STORAGE_KEY);
          hasStoredKey = false;
        }
        throw error;
      });
      finish(session);
    };
    this.#showPanel(
      `Welcome, ${name}`,
      `You are invited to keep up to ${formatBytes(quotaBytes)} of films with the cooperative. Choose a passphrase to protect the key that encrypts them.`,
      createForm("Join", join, ...fields),
      createBlock(
        "row",
        createButton("I already have a key", () => this.#showRestore(finish), "compact"),
      ),
    );
  }

  #showBackup(session: Session, finish: (value: unknown) => void): void {
    const checkbox = createElement("input", { type: "checkbox", required: true });
    this.#showPanel(
      "Keep your recovery code",
      "It opens all of your films on any computer, and nobody can reset it, not even the cooperative. Write it down and keep it somewhere private.",
      createElement("code", { className: "recovery-code" }, session.credentials.recoveryCode),
      this.#createKeyFileButton(),
      createForm(
        "Continue",
        finish,
        createElement("label", { className: "row" }, checkbox, "I have kept my recovery code"),
      ),
    );
  }

  #showUnlock(finish: (session: Session) => void): void {
    const input = createPassphraseInput();
    const unlock = async () => {
      const stored = await get<StoredKey>(STORAGE_KEY);
      if (stored === undefined) {
        this.#handleKeyLoss();
        return;
      }
      this.#protectedKey = stored.protectedKey;
      finish(
        await this.#openSession(await this.worker.api.unlockKey(stored.protectedKey, input.value)),
      );
    };
    this.#showPanel(
      "Welcome back",
      "Enter your passphrase to open your films.",
      createForm("Unlock", unlock, createField("Passphrase", input)),
      createBlock(
        "row",
        createButton("I forgot it", () => this.#showRestore(finish), "compact"),
      ),
    );
  }

  #showRestore(finish: (session: Session) => void): void {
    const restoreKey = async (recoveryCode: string, passphrase: string) => {
      const session = await this.#openSession(recoveryCode);
      const consequence = "If it is another member's, they will need their recovery code.";
      if (
        !(await get(STORAGE_KEY)) ||
        (await confirmAction("Replace the key in this browser?", consequence, "Replace"))
      ) {
        await this.#storeKey(recoveryCode, passphrase, true);
        this.#channel.postMessage(session.records.publicKey);
        finish(session);
      }
    };
    const code = createElement("input", { required: true, autocomplete: "off", spellcheck: false });
    const [fields, readPassphrase] = createNewPassphraseFields();
    const [file, passphrase] = [
      createElement("input", { type: "file", required: true }),
      createPassphraseInput(),
    ];
    const restoreFile = async () => {
      const text = (await file.files?.[0]?.slice(0, MAX_KEY_FILE_LENGTH).text()) ?? "";
      const protectedKey = /blindcast-key-[\w.-]+/.exec(text)?.[0];
      if (protectedKey === undefined) {
        throw new Error("this file has no key with a passphrase: use your recovery code");
      }
      await restoreKey(
        await this.worker.api.unlockKey(protectedKey, passphrase.value),
        passphrase.value,
      );
    };
    this.#showPanel(
      "Open your Studio",
      "Restore your key on this computer. If you are new, open the invitation link that the cooperative sent you.",
      createForm(
        "Restore",
        () => restoreKey(code.value, readPassphrase()),
        createField("Recovery code", code),
        ...fields,
      ),
      createElement("h3", { className: "divider" }, "Or use your key file"),
      createForm(
        "Open key file",
        restoreFile,
        createField("Key file", file),
        createField("Its passphrase", passphrase),
      ),
    );
  }

  /** The key file is also a client configuration for the command line. */
  #createKeyFileButton(): HTMLElement {
    return createButton("Download key file", async () => {
      const { router_urls, storefront_url } = this.config;
      const values = {
        router_urls,
        storefront_url,
        protected_secret: await this.#loadProtectedKey(),
      };
      const lines = Object.entries(values).map(
        ([key, value]) => `${key} = ${JSON.stringify(value)}\n`,
      );
      saveFile(new Blob(lines), "blindcast-key.toml");
    });
  }

  async #storeKey(recoveryCode: string, passphrase: string, isBackedUp: boolean): Promise<void> {
    const protectedKey = await this.worker.api.protectKey(recoveryCode, passphrase);
    await set(STORAGE_KEY, { protectedKey, isBackedUp } satisfies StoredKey);
    this.#protectedKey = protectedKey;
    void navigator.storage.persist();
  }

  async #loadProtectedKey(): Promise<string> {
    const stored = await get<StoredKey>(STORAGE_KEY);
    if (!stored || stored.protectedKey !== this.#protectedKey) {
      throw new Error("another Studio page has changed or removed the key: reload this one");
    }
    return stored.protectedKey;
  }

  async #unlockStoredKey(passphrase: string): Promise<string> {
    return this.worker.api.unlockKey(await this.#loadProtectedKey(), passphrase);
  }

  #openSession(recoveryCode: string): Promise<Session> {
    return Session.open(this.worker, this.config, recoveryCode);
  }
}
