#include "core/source/starved_peers.h"

#include <ranges>

namespace lockstep {
namespace {

/// A leader whose line is too thin for the feed still gets some groups of pictures through whole.
constexpr Duration kLongestGroup = 2500ms;

}  // namespace

void StarvedPeers::hear(LocalTime now, const PeerNews& news, FeedTime known) {
  if (!first_heard_at_) first_heard_at_ = now;
  const bool goes_on = contact_ && now <= contact_->until + kSilence;
  contact_ = {goes_on ? contact_->since : now, now};

  if (news.heard_us_at > anyone_heard_us_at_ + kIdleNewsInterval)
    heard_again_at_ = news.heard_us_at;
  anyone_heard_us_at_ = std::max(anyone_heard_us_at_, news.heard_us_at);

  const bool is_ahead = news.frontier.capture > known;
  Progress& progress = progress_[news.from];
  if (std::exchange(progress.capture, news.frontier.capture) != news.frontier.capture) {
    progress.rose_at = now;
    progress.is_fed_edge = news.role == Role::kEdge && is_ahead;
  }
  progress.role = news.role;
  // Spares that come before the leader's frames show a lack too, and that this source can mend it.
  const auto& [epoch, beacon, capture, holes, spared] = news.frontier;
  progress.lacks_much = holes ? std::optional(holes >= kSilence || spared > capture) : std::nullopt;
  // A new leader starts with a backlog, and is not to blame for what the last one left.
  const bool is_fed = progress.lacks_much == false && progress.rose_at == now;
  if (holes >= kSilence) progress.lacked_at = now;
  if (is_fed && std::exchange(progress.fed_in, epoch) != epoch) progress.lacked_at = kLongAgo;
  if (news.role == Role::kRelay && is_fed && now > progress.lacked_at + kLongestGroup)
    relay_was_fed_at_ = now;
  progress.heard_at = now;
  progress.heard_us_at = std::max(progress.heard_us_at, news.heard_us_at);
  const bool is_stuck = now >= progress.rose_at + kNewsInterval;
  if (is_stuck || is_deaf(news.from)) progress.is_fed_edge = false;
  // One that is behind and still gaining only lags.
  if (is_stuck || news.frontier.capture == known)
    heard_us_at_ = std::max(heard_us_at_, news.heard_us_at);
}

bool StarvedPeers::have_heard_us(LocalTime now, LocalTime moment) const {
  // After a break the starved are heard first, as they ask most often. The rest must have a turn.
  return heard_us_at_ > moment && contact_ && now > contact_->since + kNewsInterval &&
         now <= contact_->until + kSilence;
}

bool StarvedPeers::do_most_lack_much(LocalTime now, LocalTime moment) const {
  // An edge's own line is often thin, so edges count only where there is no relay to ask.
  for (const Role role : {Role::kRelay, Role::kEdge}) {
    int asked = 0;
    int lacking = 0;
    for (const auto& [id, progress] : progress_) {
      if (progress.role != role || !progress.lacks_much ||
          now > progress.heard_at + kIdleNewsInterval)
        continue;
      ++asked;
      const bool is_fresh = progress.heard_us_at > std::max(moment, now - kIdleNewsInterval);
      if (is_fresh && *progress.lacks_much) ++lacking;
    }
    if (asked > 0) return 3 * lacking > 2 * asked;
  }
  return false;
}

bool StarvedPeers::is_deaf(NodeId node) const {
  const Progress& peer = progress_.at(node);
  // Two sources probe each other several times a second. Other nodes may be idle, and lose a probe.
  const Duration patience = peer.role == Role::kSource ? kLongestAnswer : 2 * kIdleNewsInterval;
  return anyone_heard_us_at_ > std::max(peer.heard_us_at, heard_again_at_) + patience;
}

bool StarvedPeers::is_one_edge() const {
  const auto all = std::views::values(progress_);
  return !all.empty() &&
         std::ranges::all_of(all, [](const Progress& one) { return one.role == Role::kEdge; }) &&
         std::ranges::count_if(all,
                               [](const Progress& one) { return one.capture != FeedTime{}; }) <= 1;
}

bool StarvedPeers::is_any_edge_fed(LocalTime now) const {
  return std::ranges::any_of(progress_, [&](const auto& entry) {
    return entry.second.is_fed_edge && now < entry.second.rose_at + kIdleNewsInterval;
  });
}

}  // namespace lockstep
