#include "core/node/voting.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 100ms;
/// While the sources are in touch, a ballot only shows that the voter is there.
constexpr Duration kIdleVoteEvery = 1s;
constexpr Duration kVoteEvery = 200ms;
/// A source's own, and any node's while frames may be waiting for the first count.
constexpr Duration kUrgentVoteEvery = 100ms;
constexpr Duration kUrgentFor = 1500ms;
/// A node that has been briefed votes for so long, by when it has a seat or is not wanted.
constexpr Duration kCandidateFor = 3s;
constexpr Duration kInviteEvery = 400ms;
constexpr Duration kProposeEvery = 500ms;
/// An edge probes a server that it does not need once a second.
constexpr Duration kWayUnheard = 1300ms;

LeaseRoll::Source entry_for(const Certificate& source) { return {source.name, source.issued}; }

}  // namespace

Voting::Voting(TreeContext& context, Routes& routes, const Puller& puller, bool wins_ties,
               LocalTime now)
    : context_(context),
      routes_(routes),
      puller_(puller),
      wins_ties_(wins_ties),
      voter_(papers_, context.role, now),
      lease_(context.self, papers_, voter_, now) {}

std::optional<Bytes> Voting::take_unsaved() {
  const Summary summary{papers_.version(), papers_.is_briefed,
                        papers_.siding,    papers_.previous.has_value(),
                        papers_.is_fenced, papers_.is_overridden};
  if (std::exchange(saved_, summary) == summary) return std::nullopt;
  return encode_body(papers_);
}

void Voting::recall(ByteView stored) {
  std::optional<LeasePapers> papers = decode_body<LeasePapers>(stored);
  if (papers && papers->version() >= papers_.version()) papers_ = *std::move(papers);
}

bool Voting::is_genuine(const Signed<LeaseRoll>& roll) const {
  // A roll outlasts its author's key, since it cannot be made again while the sources are apart.
  const LeaseRoll& body = roll.body;
  return was_admitted_as_source(body.author, context_.links) &&
         !context_.links.is_revoked(body.author) && roll.is_by(body.author.key);
}

void Voting::peer_up(LocalTime now, const Peer& peer) {
  if (peer.role() == Role::kSource && papers_.roll)
    context_.send(now, peer.id, TreeMessage::kShowRoll, *papers_.roll);
}

void Voting::handle_roll(Signed<LeaseRoll> roll) {
  if (context_.role == Role::kSource && roll.body.version > papers_.version() && is_genuine(roll))
    lease_.learn(std::move(roll));
}

void Voting::handle_briefing(LocalTime now, const Briefing& briefing) {
  if (context_.role == Role::kSource) {
    if (briefing.roll) handle_roll(*briefing.roll);
  } else if (!briefing.roll || is_genuine(*briefing.roll)) {
    voter_.take(briefing);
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
  lease_.count(now, sender.id, sender.role, *ballot);
  brief(now, sender.id, lease_.briefing_for(now, sender.role, *ballot));
}

void Voting::brief(LocalTime now, NodeId node, const std::optional<Briefing>& briefing) {
  if (briefing)
    routes_.send_from_source(now, node, encode_message(TreeMessage::kBriefing, *briefing));
}

void Voting::tick(LocalTime now, std::optional<FrameNumber> spares_until) {
  if (std::exchange(leads_, context_.leading) != context_.leading) {
    candidates_.start_from(now, papers_.roll ? &papers_.roll->body : nullptr);
  }
  if (context_.leading) voter_.note_lead(now);
  if (!context_.leading && context_.feed.has_epoch()) vote(now, spares_until);
  if (now < next_review_) return;
  next_review_ = now + kReviewEvery;
  heed_revocations();
  if (context_.leading) keep_roll(now);
}

void Voting::heed_revocations() {
  if (!papers_.roll) return;
  if (context_.links.is_revoked(papers_.roll->body.author)) {
    papers_ = {.is_briefed = papers_.is_briefed};
    lease_.expect_roll(false);
    return;
  }
  if (context_.role != Role::kSource) return;
  std::set<NodeId> revoked;
  for (const LeaseRoll::Source& source : papers_.roll->body.sources) {
    if (context_.links.is_revoked({.name = source.name, .issued = source.issued}))
      revoked.insert(source.id());
  }
  lease_.set_revoked(std::move(revoked));
}

bool Voting::is_to_vote(LocalTime now, const Call& call) {
  if (context_.role != Role::kSource) {
    const bool is_seated = papers_.roll && papers_.roll->body.seats(seat_of(context_.self));
    return is_seated || now < briefed_at_ + kCandidateFor;
  }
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
    lease_.amend_own(now, call, ballot);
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

std::optional<LeaseRoll> Voting::next_roll(LocalTime now, std::span<const NodeId> mute) const {
  LeaseRoll roll{.version = papers_.version() + 1,
                 .author = context_.links.credentials().certificate};
  for (const NodeId source : lease_.sources_in_touch(now)) {
    if (const Certificate* other = routes_.certificate_of(source))
      roll.sources.push_back(entry_for(*other));
  }
  roll.sources.insert(wins_ties_ ? roll.sources.begin() : roll.sources.end(),
                      entry_for(roll.author));
  const LeaseRoll none;
  const LeaseRoll& last = papers_.roll ? papers_.roll->body : none;
  if (last.size() == 0 && !mute.empty()) {
    // A feed's first takers are seated together.
    if (now < mute_since_ + kCandidateFor) return std::nullopt;
    // Nodes of release 0.4.0 never vote, and the rest must not decide for them. A roll that lists
    // no sources binds none.
    const auto can_vote = [this](NodeId node) {
      const Peer* peer = context_.links.find(node);
      return peer != nullptr && peer->can_vote;
    };
    if (!std::ranges::all_of(mute, can_vote)) {
      roll.sources.clear();
      return last.sources.empty() ? std::nullopt : std::optional(std::move(roll));
    }
  }
  candidates_.fill(roll);
  // Between matches the last takers keep their seats. Before the first, the roll has no seats,
  // unless a node of 0.4.0 could become a taker.
  if (roll.size() == 0 &&
      (last.size() > 0 || !std::ranges::all_of(context_.links.peers(), &Peer::can_vote)))
    return std::nullopt;
  const bool is_same =
      last.sources == roll.sources && last.relays == roll.relays && last.edges == roll.edges;
  return is_same && !lease_.has_sidings() ? std::nullopt : std::optional(std::move(roll));
}

void Voting::keep_roll(LocalTime now) {
  candidates_.forget_silent(now);
  if (!lease_.is_needed() && lease_.sources_in_touch(now).empty()) return;
  const std::vector<NodeId> mute = candidates_.mute();
  mute_since_ = mute.empty() ? kNever : std::min(mute_since_, now);
  if (now >= invited_at_ + kInviteEvery) {
    invited_at_ = now;
    for (const NodeId node : mute) brief(now, node, lease_.briefing_for(now, Role::kEdge));
  }
  if (now < proposed_at_ + kProposeEvery || !lease_.may_propose(now)) return;
  std::optional<LeaseRoll> roll = next_roll(now, mute);
  if (!roll) return;
  proposed_at_ = now;
  lease_.propose(
      now, Signed<LeaseRoll>::by(context_.links.credentials().signing_key(), *std::move(roll)));
  for (const NodeId source : lease_.sources_in_touch(now))
    brief(now, source, lease_.briefing_for(now, Role::kSource));
}

}  // namespace lockstep
