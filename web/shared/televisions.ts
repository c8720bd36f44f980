// A TV, as the storefront's API reports it.

export interface Television {
  code: string;
  /** Unix seconds, or null while the code waits for a viewer. */
  connected_at: number | null;
}

/** Returns the code in groups of three. */
export function formatCode(code: string): string {
  return code.replace(/\w{3}(?=\w)/g, "$&-");
}
