package tidewater;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The final answer for a key. Only {@link #to} makes one, and that does no I/O (sdk/once.md, O1 to O3). */
public final class Answer {
  /** More than any order's lifetime. A repeat's expiry may be off by as much. */
  static final Duration BEYOND_ANY_LIFETIME = Duration.ofMinutes(15);
  static final Bytes CANCELLED_MEMO = Bytes.fromText("cancelled");

  private static final Bytes VETO_MEMO = Bytes.fromText("rejected before version 6");

  public enum Kind {
    /** The caller's money has moved under this reference. */
    APPLIED,
    REJECTED,
    /** A note has used it up. */
    CANCELLED,
    /** It names a hold, which may yet be settled, or a release. */
    HELD,
    /** A transfer with other contents has used it up, or one that is not the caller's. */
    CONFLICT,
    /** It was told as a "no", and an accepted loss has undone the cause. */
    UNDONE
  }

  /**
   * A transfer that has used up the key in this wallet's book or folder.
   *
   * @param isCarried whether a note carries it, or an earlier release has stored it
   */
  record Candidate(Address wallet, Book.Use use, boolean isCarried) {}

  /** @param order empty for a look-up */
  record Question(Reference key, Collection<Address> wallets, Optional<Address> group, Optional<Order> order, Instant askedAt) {
    Question(Reference key, Collection<Address> wallets, Optional<Address> group, Optional<Order> order) {
      this(key, wallets, group, order, Instant.now());
    }
  }

  /** What a payment's main leg gives to whom. */
  private record Credit(Address payee, Amount amount) {}

  private final Kind kind;
  private final Book.Use use;
  /** Whether the use has the order's contents, so that its receipt is the order's. */
  final boolean isRepeat;
  /** Whether the folder must have it before the caller does, since an accepted loss could undo it. */
  final boolean isKept;

  private Answer(Kind kind, Book.Use use, boolean isRepeat, boolean isKept) {
    this.kind = kind;
    this.use = use;
    this.isRepeat = isRepeat;
    this.isKept = isKept;
  }

  public Kind kind() {
    return kind;
  }

  /** The transfer that has used up the key. */
  public Book.Use use() {
    return use;
  }

  /** Empty if the key is free. The candidates are in the order of sdk/once.md. */
  static Optional<Answer> to(Question question, List<Candidate> candidates) {
    return choose(candidates, it -> repeats(it.use, question), it -> isCallers(it, question), question.group)
        .map(it -> judge(it, question));
  }

  /** For a key that is no reference, such as an alias: there a payment counts whatever it bears. */
  static Optional<Book.Use> holderAmong(List<Candidate> candidates) {
    return choose(candidates, it -> false, it -> true, Optional.empty()).map(Candidate::use);
  }

  static boolean isCancellation(Order order) {
    return order.action() instanceof Action.Note && (order.memo().equals(CANCELLED_MEMO) || order.memo().toText().startsWith("RJCT "));
  }

  private static Optional<Candidate> choose(
      List<Candidate> candidates, Predicate<Candidate> repeats, Predicate<Candidate> isCallers, Optional<Address> group) {
    if (candidates.size() < 2) {
      return candidates.stream().findFirst();
    }
    Predicate<Candidate> isPaid = it -> it.use.isPaid() && claims(it) && isCallers.test(it);
    var rejected = candidates.stream().filter(it -> !isApplied(it.use) && isCallers.test(it));
    List<Credit> askedFor = rejected.flatMap(it -> creditOf(it.use).stream()).toList();
    Predicate<Candidate> paysWhatWasRejected =
        it -> it.use.isPaid() && isCallers.test(it) && creditOf(it.use).filter(askedFor::contains).isPresent();
    List<Predicate<Candidate>> lines =
        List.of(
            it -> isApplied(it.use) && repeats.test(it),
            isPaid.and(it -> group.equals(Optional.of(it.wallet))),
            isPaid,
            paysWhatWasRejected,
            it -> !isVeto(it.use),
            it -> true);
    return lines.stream().map(line -> candidates.stream().filter(line).findFirst()).flatMap(Optional::stream).findFirst();
  }

  private static Optional<Credit> creditOf(Book.Use use) {
    var legs = use.record().map(it -> it.transfer().order().action()).filter(it -> it instanceof Action.Pay).map(Action::legs);
    return legs.map(Answer::mainLeg).map(it -> new Credit(it.to(), it.amount()));
  }

  /** A fee may stand anywhere, and anybody may bear it. */
  private static Leg mainLeg(List<Leg> legs) {
    Comparator<Leg> weight =
        Comparator.<Leg, Boolean>comparing(it -> endsExchange(it, legs))
            .thenComparing(it -> gainOfPayee(it, legs))
            .thenComparing(it -> it.amount().minorUnits());
    return legs.stream().reduce((one, later) -> weight.compare(one, later) > 0 ? one : later).orElseThrow();
  }

  private static boolean endsExchange(Leg leg, List<Leg> legs) {
    List<Leg> others = legs.stream().filter(it -> !it.amount().currency().equals(leg.amount().currency())).toList();
    return others.stream().anyMatch(it -> it.to().equals(leg.from()))
        && others.stream().noneMatch(it -> it.from().equals(leg.to()))
        && legs.stream().allMatch(it -> others.contains(it) || gainOfPayee(it, legs).compareTo(gainOfPayee(leg, legs)) <= 0);
  }

  private static BigInteger gainOfPayee(Leg leg, List<Leg> legs) {
    BigInteger gain = BigInteger.ZERO;
    for (Leg it : legs) {
      if (it.amount().currency().equals(leg.amount().currency())) {
        gain = it.to().equals(leg.to()) ? gain.add(it.amount().minorUnits()) : gain;
        gain = it.from().equals(leg.to()) ? gain.subtract(it.amount().minorUnits()) : gain;
      }
    }
    return gain;
  }

  private static Answer judge(Candidate chosen, Question question) {
    Book.Use use = chosen.use;
    boolean isLookUp = question.order.map(Answer::isCancellation).orElse(true);
    boolean isRepeat = repeats(use, question);
    Kind kind;
    if (use.record().isEmpty()) {
      kind = Kind.UNDONE;
    } else if (isRepeat && !isLookUp) {
      kind = isApplied(use) ? Kind.APPLIED : Kind.REJECTED;
    } else if (isApplied(use) && !use.isPaid()) {
      kind = Kind.CANCELLED;
    } else {
      kind = isLookUp && isCallers(chosen, question) ? lookedUp(use) : Kind.CONFLICT;
    }
    boolean isNote = question.order.filter(it -> it.action() instanceof Action.Note).isPresent();
    boolean losesNothing = isNote && use.isPaid() && isCallers(chosen, question);
    return new Answer(kind, use, isRepeat, kind != Kind.APPLIED && kind != Kind.HELD && !losesNothing);
  }

  private static Kind lookedUp(Book.Use use) {
    Action action = orderOf(use).action();
    if (!isApplied(use)) {
      return Kind.REJECTED;
    } else if (action instanceof Action.Pay || action instanceof Action.Settle || action instanceof Action.Seize) {
      return Kind.APPLIED;
    }
    return action instanceof Action.Hold || action instanceof Action.Release ? Kind.HELD : Kind.CONFLICT;
  }

  /** Any one key of a policy can claim a key for an outsider's order, or for another reference. */
  private static boolean isCallers(Candidate candidate, Question question) {
    if (!bears(candidate.use, question.key)) {
      return false;
    }
    Order used = orderOf(candidate.use);
    Stream<Address> owners =
        used.action() instanceof Action.Ending it
            ? Stream.concat(Stream.of(it.terms().resolver()), it.terms().legs().stream().map(Leg::from))
            : Payers.of(used, it -> false).stream();
    return question.group.equals(Optional.of(candidate.wallet)) || owners.anyMatch(question.wallets::contains);
  }

  private static boolean claims(Candidate candidate) {
    Transfer transfer = candidate.use.record().orElseThrow().transfer();
    return candidate.isCarried || !transfer.order().claims().isEmpty() || OldClaims.hasOne(transfer);
  }

  /** By bytes, so that it does not matter how a caller has built the action. */
  private static boolean repeats(Book.Use use, Question question) {
    Order order = question.order.filter(it -> it.reference().equals(question.key)).orElse(null);
    if (order == null || !bears(use, question.key)) {
      return false;
    } else if (isVeto(use)) {
      return !(order.action() instanceof Action.Note);
    }
    Order first = orderOf(use);
    Action action = order.action();
    // A repeat gives a hold the same expiry, or counts the same life from a later moment.
    if (first.action() instanceof Action.Hold held && action instanceof Action.Hold hold) {
      HoldTerms it = hold.terms();
      Instant expiry = held.terms().expiry();
      Duration gap = Duration.between(expiry, it.expiry());
      // Deadlines go by the ledger's time, so they do not always show how much later it is.
      Duration age = Duration.between(use.record().orElseThrow().receipt().date(), question.askedAt);
      var delays = Stream.of(Duration.ZERO, Duration.between(first.deadline(), order.deadline()), age);
      if (delays.anyMatch(later -> gap.minus(later).abs().compareTo(BEYOND_ANY_LIFETIME) <= 0)) {
        action = new Action.Hold(new HoldTerms(it.legs(), it.resolver(), expiry, it.lock()));
      }
    }
    return first.memo().equals(order.memo()) && ActionLayout.encode(first.action()).equals(ActionLayout.encode(action));
  }

  /** By such a hold, an earlier release had the ledger keep the rejection of any order under a reference. */
  private static boolean isVeto(Book.Use use) {
    return use.record().isPresent()
        && !isApplied(use)
        && orderOf(use).memo().equals(VETO_MEMO)
        && orderOf(use).action().legs().stream().anyMatch(leg -> leg.amount().minorUnits().bitCount() == Long.SIZE);
  }

  private static boolean bears(Book.Use use, Reference key) {
    return use.record().isPresent() && orderOf(use).reference().equals(key);
  }

  private static boolean isApplied(Book.Use use) {
    return use.record().filter(it -> it.receipt().isApplied()).isPresent();
  }

  private static Order orderOf(Book.Use use) {
    return use.record().orElseThrow().transfer().order();
  }
}
