#include "core/link/path_state.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kMaxChallenges = 4;
/// Longer than either end's settling time.
constexpr Duration kQuickReturn = 3s;

/// With 7% lost each way, one check in 20,000 starts such a run by chance.
constexpr size_t kChecksToFail = 5;
constexpr size_t kMaxUnanswered = 32;
constexpr Duration kJitterAllowance = 30ms;
constexpr Duration kLongestRoundTrip = 5s;

}  // namespace

std::optional<std::uint64_t> AddressProof::challenge(LocalTime now, const Address& candidate,
                                                     SecretSource& secrets) {
  if (candidate == proved_ || (candidate == left_ && now < stays_until_)) return std::nullopt;
  auto known = std::ranges::find(challenges_, candidate, &Challenge::address);
  if (known != challenges_.end() && !known->repeats.allow(now)) return std::nullopt;
  if (!challenge_limit_.allow(now)) return std::nullopt;
  if (known == challenges_.end()) {
    if (challenges_.size() == kMaxChallenges) challenges_.erase(challenges_.begin());
    known = challenges_.insert(
        challenges_.end(), {.address = candidate, .token = secrets.next_number(), .started = now});
  } else if (now > known->started + 2s) {
    // A host may send from an address at which it never receives.
    known->repeats = RateLimit(500ms);
    std::ignore = known->repeats.allow(now);
  }
  return known->token;
}

std::optional<Address> AddressProof::take_proof(std::uint64_t token) {
  const auto answered = std::ranges::find(challenges_, token, &Challenge::token);
  if (answered == challenges_.end()) return std::nullopt;
  const Address address = answered->address;
  challenges_.erase(challenges_.begin(), answered + 1);
  return address;
}

void AddressProof::move_to(LocalTime now, const Address& address) {
  if (address == proved_) return;
  // Where two addresses reach one line, each end follows the other's packets in flight, for ever,
  // unless one stands still. Their waits differ, or both would move again at once.
  if (address == left_ && now < moved_at_ + kQuickReturn) stays_until_ = now + settling_;
  left_ = std::exchange(proved_, address);
  moved_at_ = now;
}

bool PathChecks::is_overdue(LocalTime now, size_t check) const {
  return check < unanswered_.size() && now > unanswered_[check] + round_trip_ + kJitterAllowance;
}

bool PathChecks::is_due(LocalTime now, Duration interval) const {
  if (!is_overdue(now, 0)) return now >= sent_at_ + interval;
  if (unanswered_.size() < kChecksToFail) return true;
  return now >= sent_at_ + std::min<Duration>((now - unanswered_.front()) / 4, 1s);
}

void PathChecks::note_sent(LocalTime now) {
  sent_at_ = now;
  if (unanswered_.size() < kMaxUnanswered) unanswered_.push_back(now);
}

void PathChecks::note_answer(LocalTime now, LocalTime sent) {
  if (sent > sent_at_ || sent <= worked_at_ || sent < now - kLongestRoundTrip) return;
  worked_at_ = sent;
  round_trip_ = now - sent;
  std::erase_if(unanswered_, [sent](LocalTime check) { return check <= sent; });
}

bool PathChecks::has_failed(LocalTime now) const { return is_overdue(now, kChecksToFail - 1); }

LocalTime PathChecks::unanswered_since() const {
  return unanswered_.empty() ? kNever : unanswered_.front();
}

}  // namespace lockstep
