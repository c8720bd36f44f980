// Separates the computer's failures from a film's.

import { formatError } from "../shared/format";

/** Returns what to do about a failure that is the computer's and not the film's. */
export function describeStorageFailure(error: unknown): string | undefined {
  if (String(error).includes("QuotaExceededError")) {
    return "The browser has no room to prepare the film. Free some disk space, and resume.";
  }
  return /NotReadableError|NotFoundError|changed during the upload/.test(String(error))
    ? "The file was changed or moved during the upload. Nothing was saved."
    : undefined;
}

/** Returns why a stream cannot be copied. A full disk must not lower a film's quality, so it throws. */
export function describeCopyFailure(error: unknown): string {
  if (describeStorageFailure(error) !== undefined) {
    throw error;
  }
  return formatError(error);
}
