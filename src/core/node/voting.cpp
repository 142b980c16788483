#include "core/node/voting.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 100ms;
/// A source's own, and any node's while frames may be waiting for the first count.
constexpr Duration kUrgentVoteEvery = 100ms;
constexpr Duration kUrgentFor = 1500ms;
/// A node that has been briefed votes for so long, by when it has a seat or is not wanted.
constexpr Duration kCandidateFor = 3s;
constexpr Duration kInviteEvery = 400ms;
constexpr Duration kProposeEvery = 500ms;
/// An edge probes a server that it does not need once a second.
constexpr Duration kWayUnheard = 1300ms;
/// Only a stolen key counts so high.
constexpr std::uint32_t kAbsurdVersion = 1U << 31U;

LeaseRoll::Source entry_for(const Certificate& source) { return {source.name, source.issued}; }

/// If all have left, none is there to vouch for a new source, which has only the plan's word.
bool is_handed_over(const Lease& lease, const LeaseRoll& roll, const Voting::Fates& fates) {
  return lease.is_stranger() &&
         std::ranges::all_of(roll.sources, [&](const LeaseRoll::Source& source) {
           return fates.is_revoked(source) || fates.has_left(source);
         });
}

}  // namespace

Voting::Voting(TreeContext& context, Routes& routes, const Puller& puller, HeldSeat& seat,
               bool is_standby, LocalTime now)
    : context_(context),
      routes_(routes),
      puller_(puller),
      seat_(seat),
      lease_(context.self, is_standby, papers_, voter_, now),
      started_at_(now) {}

void Voting::peer_up(LocalTime now, const Peer& peer) {
  if (peer.role() == Role::kSource && papers_.roll)
    context_.send(now, peer.id, TreeMessage::kShowRoll, *papers_.roll);
}

void Voting::handle_roll(Signed<LeaseRoll> roll) {
  if (context_.role == Role::kSource && roll.body.version > papers_.version() &&
      seat_.is_genuine(roll))
    lease_.learn(std::move(roll));
}

void Voting::handle_briefing(LocalTime now, const Briefing& briefing) {
  if (context_.role == Role::kSource) {
    if (briefing.roll) handle_roll(*briefing.roll);
  } else {
    seat_.take(briefing);
  }
  briefed_at_ = now;
  voted_at_ = kLongAgo;
}

void Voting::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  if (sender.id == NodeId{} || sender.id == context_.self) return;
  const auto type = static_cast<TreeMessage>(message[0]);
  if (type == TreeMessage::kShowRoll) {
    if (auto roll = decode_body<Signed<LeaseRoll>>(message.subspan(1)))
      handle_roll(*std::move(roll));
    return;
  }
  const auto ballot =
      type == TreeMessage::kBallot ? decode_body<LeaseBallot>(message.subspan(1)) : std::nullopt;
  if (sender.role != Role::kSource)
    candidates_.hear(now, sender.id, sender.role, ballot && ballot->is_briefed);
  if (!ballot) return;
  roll_call_.note_routed(now, sender.id);
  lease_.count(now, sender.id, sender.role, *ballot);
  brief(now, sender.id, lease_.briefing_for(now, sender.role, *ballot));
}

bool Voting::follows_other_than(LocalTime now, NodeId source) const {
  return context_.feed.has_epoch() && routes_.leader()->id() != source &&
         now < context_.feed.beacon_rose_at() + kLeaseTerm;
}

void Voting::call_by_link(LocalTime now, const RollCall::Caller& caller) {
  const Call* call = context_.leading ? lease_.last_call() : nullptr;
  if (call != nullptr && (papers_.roll || !lease_.sources_in_touch(now).empty()) &&
      (call->is_apart || (caller.may_seat_idle && lease_.do_all_know_half(now))))
    roll_call_.call(now, *call, context_.feed.beacon().leave, caller);
}

void Voting::handle_link_ballot(LocalTime now, const Peer& from, const LinkBallot& answer) {
  if (!context_.leading || !roll_call_.has_called(from.id)) return;
  if (answer.roll) handle_roll(*answer.roll);
  candidates_.hear(now, from.id, from.role(), answer.ballot.is_briefed);
  lease_.count(now, from.id, from.role(), answer.ballot);
  roll_call_.brief(from.id, lease_.briefing_for(now, from.role(), answer.ballot));
}

bool Voting::is_to_wake(LocalTime now, NodeId relay) const {
  return !context_.leading && papers_.roll &&
         now >= std::max(started_at_, context_.feed.beacon_rose_at()) + kLeaseTerm &&
         papers_.roll->body.seats(seat_of(relay));
}

void Voting::brief(LocalTime now, NodeId node, const std::optional<Briefing>& briefing) {
  if (briefing)
    routes_.send_from_source(now, node, encode_message(TreeMessage::kBriefing, *briefing));
}

void Voting::tick(LocalTime now, std::optional<FrameNumber> spares_until) {
  if (std::exchange(leads_, context_.leading) != context_.leading) {
    candidates_.start_from(now, papers_.roll ? &papers_.roll->body : nullptr);
  }
  if (!context_.leading && context_.feed.has_epoch()) vote(now, spares_until);
  if (now < next_review_) return;
  next_review_ = now + kReviewEvery;
  if (context_.leading) keep_roll(now);
}

Signed<LeaseRoll> Voting::sign(LeaseRoll roll) const {
  const Credentials& own = context_.links.credentials();
  roll.author = own.certificate;
  return Signed<LeaseRoll>::by(own.signing_key(), std::move(roll));
}

void Voting::note_last_epoch(const SignedEpoch& signed_epoch) {
  const Certificate& leader = signed_epoch.epoch_start.body.source;
  const Beacon& beacon = signed_epoch.beacon.body;
  if (leader.id() != context_.self) {
    last_leader_ = entry_for(leader);
  } else if (beacon.roll == 0 && beacon.leave == Leave::kGiven) {
    // It has already signed with nobody's leave, as the survivor of a pair does.
    lease_.note_first_source_gone();
  }
}

void Voting::heed(LocalTime now, const Fates& fates) {
  if (!papers_.roll) {
    if (last_leader_ && fates.is_revoked(*last_leader_)) lease_.note_first_source_gone();
    return;
  }
  const bool is_orphan = context_.links.is_revoked(papers_.roll->body.author);
  if (is_orphan && papers_.version() >= kAbsurdVersion) {
    papers_ = {};
    return lease_.expect_roll(false);
  }
  // One that has left may not know it, so it must first be unable to win most of the seats.
  const bool holds_it_off = (papers_.is_fenced || papers_.is_overridden) && lease_.horizon(now);
  const std::vector<NodeId> in_touch = lease_.sources_in_touch(now);
  const auto can_dismiss = [&](NodeId source) {
    return source != context_.self && std::ranges::count(in_touch, source) == 0 &&
           (holds_it_off || is_handed_over(lease_, papers_.roll->body, fates));
  };
  std::set<NodeId> gone;
  for (const auto* roll : {&papers_.previous, &papers_.roll}) {
    if (!*roll) continue;
    for (const LeaseRoll::Source& source : (*roll)->body.sources) {
      gone.erase(source.id());
      if (fates.is_revoked(source) || (can_dismiss(source.id()) && fates.has_left(source)))
        gone.insert(source.id());
    }
  }
  lease_.set_gone(std::move(gone));
  if (context_.links.is_revoked(context_.links.credentials().certificate)) return;
  // A later plan may bring back one that has left, which must not then be on the roll.
  const bool has_others =
      lease_.is_stranger() ? context_.leading : papers_.roll->body.sources.size() > 1;
  if (has_others && !lease_.is_needed()) {
    go_on_alone();
  } else if (is_orphan) {
    // No node would take it from a revoked author.
    papers_.roll = sign(papers_.roll->body);
  }
}

void Voting::go_on_alone() {
  LeaseRoll roll = papers_.roll->body;
  // The next version may be one that the other source has proposed.
  roll.version += 2;
  roll.sources = {entry_for(context_.links.credentials().certificate)};
  lease_.learn(sign(std::move(roll)));
  lease_.set_gone({});
  lease_.note_first_source_gone();
  papers_.is_overridden = false;
}

bool Voting::is_to_vote(LocalTime now, const Call& call) {
  if (context_.role != Role::kSource) {
    seat_.hear_version(call.roll);
    return seat_.is_seated() || now < briefed_at_ + kCandidateFor;
  }
  note_last_epoch(context_.feed.signed_epoch());
  const Certificate& leader = *routes_.leader();
  const Beacon& beacon = context_.feed.beacon();
  lease_.expect_roll(!papers_.roll && beacon.roll > 0 && !context_.feed.is_former(leader));
  const bool is_own = leader.id() == context_.self;
  const bool is_locked = context_.clock.locked(now);
  if (!is_own && !is_locked) return !voter_.awaits_last_call(now);
  voter_.note_last_call(
      {.call = call,
       .made_at = is_locked ? context_.clock.to_local(call.time) : kNever,
       .is_own = is_own,
       .had_lease = beacon.leave == Leave::kGiven || beacon.leave == Leave::kFenced,
       .was_fenced = beacon.leave == Leave::kFenced});
  return !is_own;
}

void Voting::vote(LocalTime now, std::optional<FrameNumber> spares_until) {
  const Certificate& leader = *routes_.leader();
  const Beacon& beacon = context_.feed.beacon();
  const bool is_source = context_.role == Role::kSource;
  const Duration term = std::clamp<Duration>(beacon.term, kLeaseTerm, kLongestTerm);
  const Call call{beacon.epoch, beacon.time, beacon.roll, beacon.is_apart, term};
  if (!is_to_vote(now, call)) return;
  // A vote for a source that has gone would only keep its successor waiting. So would one for a
  // call that has run out, such as a relay still holds for a node that has just started.
  const LocalTime heard_at = context_.feed.beacon_rose_at();
  if (now > heard_at + term ||
      (context_.clock.locked(now) && beacon.time + term < context_.clock.to_feed(now)))
    return;

  const bool is_new = call.epoch != answered_.epoch || (call.is_apart && !answered_.is_apart);
  if (is_new) asked_since_ = now;
  const bool is_urgent = is_source || (call.is_apart && now < asked_since_ + kUrgentFor);
  const Duration pause = is_urgent ? kUrgentVoteEvery : call.is_apart ? kVoteEvery : kIdleVoteEvery;
  const bool holds_frames_up =
      spares_until && beacon.departure && beacon.departure != answered_departure_;
  if (!is_new && !holds_frames_up && now < voted_at_ + pause) return;
  const std::vector<NodeId> all = ways(now, leader.id());
  if (all.empty()) return;
  answered_ = call;
  answered_departure_ = beacon.departure;
  voted_at_ = now;

  LeaseBallot ballot = voter_.vote(now, leader.id(), call, heard_at);
  if (is_source) {
    lease_.amend_own(now, leader.id(), call, ballot);
    ballot.may_stand_in = spares_until.has_value();
    ballot.spares_until = spares_until.value_or(0);
  }
  const Bytes message = encode_message(TreeMessage::kBallot, ballot);
  ++turn_;
  for (size_t way = 0; way < all.size(); ++way) {
    if (way == turn_ % all.size() || (is_new && call.is_apart) ||
        (is_source && all[way] == leader.id()))
      routes_.send_to_source_by(now, all[way], message);
  }
  if (call.roll < papers_.version() && now >= shown_at_ + kUrgentVoteEvery) {
    shown_at_ = now + kIdleVoteEvery;
    routes_.send_to_source(now, encode_message(TreeMessage::kShowRoll, *papers_.roll));
  }
}

std::vector<NodeId> Voting::ways(LocalTime now, NodeId leader) const {
  std::vector<NodeId> found;
  const Supplier* backup = puller_.backup();
  for (const NodeId server :
       {context_.parent.value_or(leader), backup != nullptr ? backup->id() : leader, leader}) {
    const Peer* peer = context_.links.find(server);
    if (peer != nullptr && now < peer->last_heard + kWayUnheard &&
        std::ranges::count(found, server) == 0)
      found.push_back(server);
  }
  return found;
}

std::optional<LeaseRoll> Voting::next_roll(LocalTime now) const {
  LeaseRoll roll{.version = papers_.version() + 1,
                 .does_half_hold_fence = lease_.do_all_know_half(now)};
  for (const NodeId source : lease_.sources_in_touch(now)) {
    if (const Certificate* other = routes_.certificate_of(source))
      roll.sources.push_back(entry_for(*other));
  }
  roll.sources.insert(lease_.is_standby() ? roll.sources.end() : roll.sources.begin(),
                      entry_for(context_.links.credentials().certificate));
  candidates_.fill(roll);
  if (!papers_.roll) return roll;
  const LeaseRoll& last = papers_.roll->body;
  // While no voter runs, the last keep their seats.
  if (roll.size() == 0) std::tie(roll.relays, roll.edges) = std::tie(last.relays, last.edges);
  const auto substance = [](const LeaseRoll& one) {
    return std::tie(one.sources, one.relays, one.edges, one.does_half_hold_fence);
  };
  if (substance(roll) == substance(last) && !lease_.has_sidings()) return std::nullopt;
  return roll;
}

void Voting::keep_roll(LocalTime now) {
  candidates_.forget_silent(now);
  if (!lease_.is_needed() && lease_.sources_in_touch(now).empty()) return;
  if (now >= invited_at_ + kInviteEvery) {
    invited_at_ = now;
    for (const NodeId node : candidates_.to_invite(papers_))
      brief(now, node, lease_.briefing_for(now, Role::kEdge));
  }
  // Until there are seats, no standby can be elected.
  if ((lease_.has_voters() && now < proposed_at_ + kProposeEvery) || !lease_.may_propose(now))
    return;
  std::optional<LeaseRoll> roll = next_roll(now);
  if (!roll) return;
  proposed_at_ = now;
  lease_.propose(now, sign(*std::move(roll)));
  for (const NodeId source : lease_.sources_in_touch(now))
    brief(now, source, lease_.briefing_for(now, Role::kSource));
}

}  // namespace lockstep
