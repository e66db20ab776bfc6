package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The passes that a client shows when it reads (docs/spec/api.md). */
final class Passes {
  /** No account can have this id. Its balance is public, and shows the ledger's height and time. */
  static final Address NOBODY = new Address(new Bytes(new byte[32]));

  /** A pass that the client signs need only outlast a clock's error. */
  private static final Duration LIFETIME = Duration.ofDays(2);

  /** How often it is signed anew, or that is tried. An HSM locks its key after a few wrong PINs. */
  private static final Duration RENEWAL = Duration.ofHours(12);

  /** The same once it has expired, when every read fails. */
  private static final Duration LATE_RENEWAL = Duration.ofMinutes(1);

  /** How long reads wait for a renewal. A signer may hang. */
  private static final long RENEWAL_WAIT_MS = 5000;

  private static final Pattern PASS =
      Pattern.compile("(?:00|01(\\p{XDigit}{64})|02((?:[45]\\p{XDigit}){3}))(\\p{XDigit}{16})\\p{XDigit}{192}");
  private static final int DOCUMENT_TAG = 0x4711;
  private static final int KIND = 64;
  private static final String LEDGER = "ledger";

  /** With a {@code wallet}, the client renews it. */
  private record Held(String text, Instant expiry, Wallet wallet, Instant tried) {
    boolean isValidFor(Wallet other, Instant now) {
      return wallet != null && wallet.party().equals(other.party()) && expiry.isAfter(now);
    }
  }

  private final Epochs epochs;
  private final InstantSource clock;
  private final Map<String, Held> byScope = new ConcurrentHashMap<>();
  private final Set<String> renewing = ConcurrentHashMap.newKeySet();

  /** The wallets that the caller has called its own. They are an outbox's payers. */
  final Set<Address> own = ConcurrentHashMap.newKeySet();

  /** Whether a quorum has ever said that our newest epoch goes on. */
  volatile boolean hasHeardQuorum;

  Passes(Epochs epochs, InstantSource clock) {
    this.clock = clock;
    this.epochs = epochs;
  }

  void add(String text) {
    Matcher parts = PASS.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "that is not a pass; give all the digits that `tidewater pass` printed");
    }
    String wallet = parts.group(1);
    String scope =
        wallet == null ? LEDGER : new Address(new Bytes(HexFormat.of().parseHex(wallet))).toString();
    scope = parts.group(2) == null ? scope : new String(HexFormat.of().parseHex(parts.group(2)), US_ASCII);
    long expiry = Long.reverseBytes(HexFormat.fromHexDigitsToLong(parts.group(3)));
    byScope.put(scope, new Held(parts.group(), Micros.instant(expiry), null, null));
  }

  /** It signs at once, so that a signer's failure reaches the caller, and is not retried. */
  void add(Wallet wallet) {
    byScope.compute(
        wallet.address().toString(),
        (scope, old) ->
            old != null && old.isValidFor(wallet, clock.instant())
                ? new Held(old.text, old.expiry, wallet, old.tried)
                : signed(wallet));
  }

  /** The wallet with the key that signs its passes, if the client has one. */
  Optional<Wallet> keyOf(Address wallet) {
    return Optional.ofNullable(byScope.get(wallet.toString())).map(Held::wallet);
  }

  boolean hasOneFor(Address wallet) {
    return byScope.containsKey(LEDGER) || byScope.containsKey(wallet.toString());
  }

  /** Until then, passes are bound, and an older validator's denial says nothing. */
  boolean isFormKnown() {
    return hasHeardQuorum || epochs.newest().hasBoundPasses;
  }

  /** What this member gets with this call, or null. One that has left gets nothing. */
  String shownTo(Address member, String path) {
    String text = covering(path);
    Committee committee = epochs.newest();
    if (text == null || committee.urlOf(member) == null) {
      return null;
    }
    return committee.hasBoundPasses || !hasHeardQuorum
        ? BoundPass.of(Bytes.fromHex(text), committee.network(), committee.votingKeyOf(member)).toString()
        : text;
  }

  /** The pass for this call, or null. An expired one comes last, so that a refusal names the cause. */
  String covering(String path) {
    String expired = null;
    for (String scope : scopesOf(path.split("[/?]"))) {
      Held held = newest(scope);
      if (held != null && held.expiry.isAfter(clock.instant())) {
        return held.text;
      }
      expired = held == null ? expired : held.text;
    }
    return expired;
  }

  private List<String> scopesOf(String[] steps) {
    if (!steps[0].equals("wallets") || steps[1].equals(NOBODY.toString())) {
      return steps[0].equals("log") ? List.of(LEDGER) : List.of();
    }
    var scopes = new ArrayList<>(List.of(LEDGER, steps[1], steps[2]));
    Currency currency = epochs.newest().currencies().get(steps[2]);
    if (steps[steps.length - 1].startsWith("freeze=true") && currency != null) {
      scopes.add(currency.issuer().toString());
    }
    return scopes;
  }

  private synchronized Held newest(String scope) {
    Held old = byScope.get(scope);
    if (old == null || old.wallet == null) {
      return old;
    }
    boolean isLate = old.expiry.isBefore(clock.instant()) && !renewing.contains(scope);
    var tried = new Held(old.text, old.expiry, old.wallet, clock.instant());
    boolean isDue = !old.tried.plus(isLate ? LATE_RENEWAL : RENEWAL).isAfter(tried.tried);
    if (isDue && byScope.replace(scope, old, tried)) {
      renewing.add(scope);
      var renewal = new Thread(() -> renew(scope, tried));
      renewal.setDaemon(true);
      renewal.start();
      try {
        renewal.join(RENEWAL_WAIT_MS);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    return byScope.get(scope);
  }

  private void renew(String scope, Held old) {
    try {
      byScope.replace(scope, old, signed(old.wallet));
    } catch (RuntimeException failure) {
      // The old one lasts for several more tries.
    } finally {
      renewing.remove(scope);
    }
  }

  private Held signed(Wallet wallet) {
    Instant expiry = clock.instant().plus(LIFETIME);
    Signer signer = wallet.signer();
    Bytes terms =
        new Encoder().uint(1, 1).address(wallet.address()).uint(Micros.of(expiry), 8).finish();
    var message = new Encoder().uint(DOCUMENT_TAG, 2).bytes(epochs.genesis().network());
    byte[] signature = signer.sign(message.uint(KIND, 1).bytes(terms).finish().array);
    var pass = new Encoder().bytes(terms).address(signer.publicKey()).bytes(Bytes.of(signature));
    return new Held(pass.finish().toString(), expiry, wallet, clock.instant());
  }
}
