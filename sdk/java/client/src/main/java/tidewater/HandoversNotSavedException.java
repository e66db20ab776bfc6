package tidewater;

import java.nio.file.Path;

/** Nothing is believed until they are, or the next run would believe retired keys again. */
public final class HandoversNotSavedException extends TidewaterException {
  HandoversNotSavedException(Path file, Exception cause) {
    super(
        "cannot save the handovers in %s: %s; mend that, or name another file with Epochs.open"
            .formatted(file, cause));
  }
}
