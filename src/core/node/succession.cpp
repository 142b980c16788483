#include "core/node/succession.h"

#include <ranges>

#include "core/feed/ranking.h"

namespace lockstep {
namespace {

/// In frame numbers, or in the count that RTP outputs go by.
bool is_ahead(const SignedEpoch& earlier, const SignedEpoch& current) {
  if (earlier.epoch() == current.epoch()) return false;
  const auto played = decode_body<Numbering>(earlier.beacon.body.numbers);
  const auto reached = decode_body<Numbering>(current.beacon.body.numbers);
  if (earlier.numbers_ahead_of(current)) return true;
  if (!played || !reached) return false;
  // The counts are compared at one time. Since the earlier, the current one has risen by at least
  // half of the feed's rate, and edges have yet to play most of that.
  const Beacon& beacon = current.beacon.body;
  const double elapsed = to_seconds(reached->clock.capture.time_since_epoch()) -
                         to_seconds(played->clock.capture.time_since_epoch());
  const double seconds = std::clamp(elapsed, 0.0, 2 * to_seconds(beacon.latency));
  const double least_rise = seconds * beacon.full_bps() / 8 / kRtpPayloadBytes / 2;
  return static_cast<double>(played->counts.datagrams) + least_rise >
         static_cast<double>(reached->counts.datagrams);
}

}  // namespace

Succession::Succession(TreeContext& context, FeedClock& clock, Directory& directory,
                       const Puller& puller, Fanout& fanout, Routes& routes,
                       std::optional<Source>& source)
    : context_(context),
      clock_(clock),
      directory_(directory),
      puller_(puller),
      fanout_(fanout),
      routes_(routes),
      source_(source) {}

void Succession::peer_up(LocalTime now, const Peer& peer) {
  if (peer.role() == Role::kSource && context_.feed.has_epoch()) {
    context_.send(now, peer.id, TreeMessage::kShow, context_.feed.signed_epoch());
  }
}

void Succession::handle_probe(LocalTime now, Path path, const Probe& probe) {
  const Stream* spares = context_.feed.spares();
  // After a takeover, a node that joins has the last epoch's frames to play first. Any node lacks
  // frames of a new epoch, and telling them all would fill the line that those frames need.
  if (probe.is_joining && probe.capture == FeedTime{} && context_.feed.has_epoch()) {
    for (const Stream& stream : std::views::reverse(context_.feed.streams())) {
      if (stream.epoch_of_frames() == context_.feed.beacon().epoch) continue;
      context_.send(now, path, TreeMessage::kShow, stream.signed_epoch());
    }
  }
  if (spares != nullptr &&
      spares->signed_epoch().beacon.body.time > probe.spares_beacon + lead_for_beacon(probe.use)) {
    context_.send(now, path, TreeMessage::kShow, spares->signed_epoch());
  }
}

void Succession::handle_offer(LocalTime now, NodeId from, const Offer& offer) {
  if (offer.beacon && offer.epoch_start) {
    handle_epoch(now, {*offer.epoch_start, *offer.beacon});
  } else if (offer.beacon && !context_.leading) {
    context_.feed.offer(now, *offer.beacon, from);
  }
  if (context_.feed.has_epoch() && offer.frontier.epoch != context_.feed.signed_epoch().epoch()) {
    context_.send(now, from, TreeMessage::kShow, context_.feed.signed_epoch());
  } else {
    directory_.handle_version(now, from, offer.directory_version);
  }
}

bool Succession::is_rival_of_live_leader(LocalTime now, const SignedEpoch& other) const {
  if (!context_.feed.has_epoch() || other.is_of_spares()) return false;
  const SignedEpoch& own = context_.feed.signed_epoch();
  const Certificate& leader = own.epoch_start.body.source;
  return other.epoch() > own.epoch() && other.timeline() == own.timeline() &&
         other.epoch_start.body.source.id() != leader.id() && !context_.feed.is_former(leader) &&
         is_signing(own.beacon.body.leave) && own.beacon.body.input == InputState::kReceiving &&
         now < context_.feed.beacon_rose_at() + kLeaseTerm;
}

bool Succession::is_beaten(LocalTime now, const SignedEpoch& other) const {
  return is_rival_of_live_leader(now, other) &&
         withstands(context_.feed.beacon(), other.beacon.body.leave);
}

// An edge that reaches both sides of a split can bring the other side's epoch, but not its frames.
void Succession::handle_edges_epoch(LocalTime now, const SignedEpoch& signed_epoch) {
  const Beacon& theirs = signed_epoch.beacon.body;
  const bool do_both_play = is_rival_of_live_leader(now, signed_epoch) &&
                            is_signing(theirs.leave) &&
                            theirs.time > context_.feed.beacon().time - kLeaseTerm;
  if (!do_both_play || fanout_.subscribers().empty()) handle_epoch(now, signed_epoch);
}

void Succession::handle_epoch(LocalTime now, const SignedEpoch& signed_epoch) {
  if (is_beaten(now, signed_epoch)) {
    if (!signed_epoch.is_genuine(context_.links)) return;
    return context_.leading ? source_->outbid(signed_epoch) : object(now, signed_epoch);
  }
  const Feed::Verdict verdict = context_.feed.offer(now, signed_epoch);
  if (signed_epoch.is_of_spares()) return;
  if (verdict == Feed::Verdict::kNewEpoch) {
    if (source_) source_->yield(now);
    enter_epoch(now);
    return;
  }
  if (verdict == Feed::Verdict::kForged && source_) source_->hear_predecessor(signed_epoch);
  const bool is_earlier = context_.leading &&
                          signed_epoch.epoch() < context_.feed.signed_epoch().epoch() &&
                          signed_epoch.is_genuine(context_.links);
  // Its source may have died with the only other record of how far edges have counted.
  if (is_earlier) source_->hear_numbers(signed_epoch);
  const bool outnumbers_ours =
      is_earlier && signed_epoch.numbers_ahead_of(context_.feed.signed_epoch());
  if (verdict != Feed::Verdict::kConflict && !outnumbers_ours) return;
  if (source_) source_->handle_conflict(now, signed_epoch);
  if (!context_.leading) object(now, signed_epoch);
}

void Succession::object(LocalTime now, const SignedEpoch& signed_epoch) {
  if (now < next_objection_) return;
  next_objection_ = now + 50ms;
  routes_.send_to_source(now, encode_message(TreeMessage::kShow, signed_epoch));
}

void Succession::enter_epoch(LocalTime now) {
  const TimelineId timeline = context_.feed.signed_epoch().timeline();
  if (std::exchange(timeline_, timeline) != timeline) {
    if (!context_.leading) clock_.follow(now, timeline);
    directory_.forget_version();
  }
  fanout_.tick(now, puller_.supply(now));
  fanout_.announce(now);
}

void Succession::tick(LocalTime now) {
  context_.feed.retire(now);
  // Edges that played a rival epoch's numbers can play nothing until the source is above them.
  const Feed& feed = context_.feed;
  for (const Stream& stream : std::views::reverse(feed.streams())) {
    if (!stream.is_of_spares() && is_ahead(stream.signed_epoch(), feed.signed_epoch()))
      return object(now, SignedEpoch(stream.signed_epoch()));
  }
}

}  // namespace lockstep
