#pragma once

// What a link knows of one of its paths: the address at which the peer has proved that it
// receives, and whether the path works now.
//
// The address belongs to the path, not to the peer's line, because a NAT may give each pairing a
// port of its own. Only an answer shows that a path works, since one direction can fail alone.

#include <vector>

#include "core/base/rate_limit.h"
#include "core/crypto/primitives.h"
#include "core/link/line.h"
#include "core/link/run_trust.h"

namespace lockstep {

/// Proves addresses with random tokens, which only a receiver there can return.
class AddressProof {
 public:
  /// `settling` must differ between the two ends; see move_to().
  explicit AddressProof(Duration settling) : settling_(settling) {}

  [[nodiscard]] const std::optional<Address>& proved() const { return proved_; }
  /// The token to send to `candidate`, if it is time to send one.
  std::optional<std::uint64_t> challenge(LocalTime now, const Address& candidate,
                                         SecretSource& secrets);
  /// The address that `token` proves, if any.
  std::optional<Address> take_proof(std::uint64_t token);
  void move_to(LocalTime now, const Address& address);
  void forget_challenges() { challenges_.clear(); }

 private:
  struct Challenge {
    Address address;
    std::uint64_t token = 0;
    RateLimit repeats{25ms, 1};
    LocalTime started;
  };

  Duration settling_;
  std::optional<Address> proved_;
  /// Oldest first. There are several so that copies sent from elsewhere cannot block a real move.
  std::vector<Challenge> challenges_;
  RateLimit challenge_limit_{10ms, 8};
  std::optional<Address> left_;
  LocalTime moved_at_ = kLongAgo;
  /// Until then the path does not go back to `left_`.
  LocalTime stays_until_ = kLongAgo;
};

/// Judges a path by small checks that the peer returns. Loss takes one or two in a row; a path
/// has failed when several in a row are overdue.
class PathChecks {
 public:
  /// `interval` is the wait between checks while they are answered in time.
  [[nodiscard]] bool is_due(LocalTime now, Duration interval) const;
  void note_sent(LocalTime now);
  /// `sent` is the peer's word, and may be anything.
  void note_answer(LocalTime now, LocalTime sent);

  [[nodiscard]] bool has_failed(LocalTime now) const;
  /// When the first of the unanswered checks left, or kNever.
  [[nodiscard]] LocalTime unanswered_since() const;
  /// When the newest answered check left.
  [[nodiscard]] LocalTime worked_at() const { return worked_at_; }
  [[nodiscard]] LocalTime sent_at() const { return sent_at_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  [[nodiscard]] bool is_overdue(LocalTime now, size_t check) const;

  /// Oldest first.
  std::vector<LocalTime> unanswered_;
  LocalTime sent_at_ = kLongAgo;
  LocalTime worked_at_ = kLongAgo;
  /// Half way round the world, until it is measured.
  Duration round_trip_ = 400ms;
};

struct PathState {
  Path id;
  AddressProof address;
  PathChecks checks;
  RunTrust runs;
  RateLimit loss_reports{500ms};

  [[nodiscard]] bool is_open() const { return address.proved().has_value(); }
  [[nodiscard]] bool works(LocalTime now) const { return is_open() && !checks.has_failed(now); }
};

}  // namespace lockstep
