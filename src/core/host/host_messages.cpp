// The part of a Host that answers its peers, and queues for each feed the messages that are for it.

#include "core/base/codec.h"
#include "core/feed/messages.h"
#include "core/host/host_state.h"
#include "core/tree/messages.h"

namespace lockstep {
namespace {

/// An edge whose right has ended has yet to say what it played last.
constexpr Duration kReportsAfterRight = 5s;
/// In one tick, which also bounds the signatures that a source checks. Their senders repeat them.
constexpr size_t kMostParcels = 200;

}  // namespace

void Host::State::peer_up(LocalTime now, const Peer& peer) {
  peer_feeds_.learn_from_key(peer);
  for (const auto& [name, feed] : feeds_) {
    if (feed->view.is_member(peer)) feed->node.peer_up(now, peer);
  }
  lent_clocks_.peer_up(now, peer);
  control_.peer_up(now, peer);
}

void Host::State::peer_down(LocalTime now, NodeId peer) {
  for (const auto& [name, feed] : feeds_) {
    feed->messages.drop_if([peer](const auto& one) { return one.envelope.path.peer == peer; });
    feed->node.peer_down(now, peer);
    feed->view.forget(peer);
  }
  control_.peer_down(peer);
  path_meters_.forget(peer);
  peer_feeds_.forget(peer);
  hellos_.forget(peer);
  attendance_.forget(peer);
  answers_.erase(peer);
}

void Host::State::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                 ByteView message) {
  // A source that is given that feed changes its key, while its links stay up.
  if (peer_feeds_.learn_from_key(from)) {
    if (OpenFeed* own = find(links_.feed())) own->node.peer_up(now, from);
  }
  if (channel_of(message[0]) == Channel::kControl) {
    return control_.handle_message(now, from, message);
  }
  if (static_cast<ClockMessage>(message[0]) == ClockMessage::kLentProbe)
    return lent_clocks_.handle_probe(now, arrived, from, path, message);
  if (static_cast<HostMessage>(message[0]) == HostMessage::kBundle) {
    ByteView body = message.subspan(1);
    for (ByteView one = take_bundled(body); !one.empty(); one = take_bundled(body))
      handle_feed_message(now, arrived, from, path, one);
    return;
  }
  if (RemoteMessage{message[0]} == RemoteMessage::kPacket)
    return remote_desk_.handle_message(now, from, message);
  if (channel_of(message[0]) == Channel::kHost)
    return handle_host_message(now, arrived, from, message);
  handle_feed_message(now, arrived, from, path, message);
}

void Host::State::handle_feed_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                      ByteView message) {
  const FeedTag tag = take_tag(message);
  PeerFeeds::Meaning* meaning = message.empty() ? nullptr : peer_feeds_.meaning_of(now, from, tag);
  if (meaning == nullptr) return;
  const std::string& name = meaning->name;
  if (meaning->feed == nullptr) meaning->feed = find(name);
  OpenFeed* feed = meaning->feed;
  const bool is_from_edge = from.role() == Role::kEdge;
  if (feed == nullptr && is_from_edge &&
      control_.rights().allows(from.id, name, dates_.of(now, feed_id(name), kKeptUnwanted))) {
    feed = find_or_open(now, name);
  }
  if (feed == nullptr) {
    stray_bytes_ += message.size();
    return;
  }
  const bool is_last_report = is_from_edge && message[0] == static_cast<int>(TreeMessage::kUp) &&
                              now < feed->view.sent_at(from.id) + kReportsAfterRight;
  // An edge is not told of another's rights, and has nothing to give it but the time.
  const bool is_fellows_probe =
      is_from_edge && role() == Role::kEdge && channel_of(message[0]) == Channel::kClock &&
      (feed->view.has_sent_to(from.id) || feed->node.clock().is_on_timeline(message));
  if (!is_last_report && !is_fellows_probe && !meaning->is_published &&
      !feed->view.admits(now, from))
    return;
  // A relay that lacks some revocation or right is not even told where the feed stands.
  if (from.role() == Role::kRelay && channel_of(message[0]) == Channel::kTree &&
      role() != Role::kEdge && !control_.may_feed(now, from)) {
    return;
  }
  // Nor does it take that from an edge, which cannot tell whether it has caught up.
  const auto type = static_cast<TreeMessage>(message[0]);
  feed->has_been_answered |= type == TreeMessage::kOffer && from.role() == Role::kSource;
  if (type == TreeMessage::kShow && role() == Role::kRelay && !feed->has_been_answered &&
      !feed->node.signed_date(now))
    return;
  // A source that has missed a plan may be reading another feed's encoder. Orders are repeated.
  if (role() == Role::kSource && static_cast<FeedMessage>(message[0]) == FeedMessage::kOrder &&
      !platform_.are_outputs_current(now))
    return;
  if (is_from_edge) feed->wanted_at = now;
  schedule_[feed->place].wake = kLongAgo;
  const bool may_feed =
      role() != Role::kEdge && asks_for_feed(message) && control_.may_feed(now, from);
  const OpenFeed::Queued queued{{arrived, &from, path, may_feed}, downlinks_.add_note()};
  datagram_lasts_ ? feed->messages.push_lasting(queued, message)
                  : feed->messages.push(queued, message);
}

void Host::State::handle_host_message(LocalTime now, LocalTime arrived, const Peer& from,
                                      ByteView message) {
  const ByteView body = message.subspan(1);
  switch (static_cast<HostMessage>(message[0])) {
    case HostMessage::kIntroduction:
      if (const auto read = decode_body<Introduction>(body)) handle_introduction(now, from, *read);
      return;
    case HostMessage::kAskTag:
      if (const auto read = decode_body<FeedTag>(body)) handle_ask_tag(now, from, *read);
      return;
    case HostMessage::kHello:
      if (const auto read = decode_body<Hello>(body)) handle_hello(now, from, *read);
      return;
    case HostMessage::kReach:
      if (const auto read = decode_body<ReachPage>(body)) hellos_.receive_reach(from, *read);
      return;
    case HostMessage::kAskDates:
      if (role() != Role::kEdge && may_answer(now, from)) tell_dates(now, from);
      return;
    case HostMessage::kDates:
      if (role() != Role::kEdge || from.role() == Role::kEdge) return;
      if (const auto read = decode_body<std::vector<FeedDate>>(body)) hear_dates(now, *read);
      return;
    case HostMessage::kParcel:
      if (auto read = decode_body<Parcel>(body)) handle_parcel(now, from, *std::move(read));
      return;
    case HostMessage::kCheckIn:
    case HostMessage::kCheckInAnswer:
    case HostMessage::kCheckIns:
      return attendance_.handle_message(now, arrived, from, message);
    case HostMessage::kTwinNote:
      return handle_twin_note(now, from, message);
    case HostMessage::kCalls:
    case HostMessage::kBallots:
    case HostMessage::kWake:
      // The next process knows nothing of a vote that this one casts now.
      if (!has_handed_over_ && (role() != Role::kSource || may_answer(now, from)))
        seats_.handle_message(now, from, message);
      return;
    case HostMessage::kBundle:
      return;
  }
}

void Host::State::handle_ask_tag(LocalTime now, const Peer& from, FeedTag tag) {
  for (const auto& [name, feed] : feeds_) {
    // A peer that was never sent the tag could only be finding out which feeds this host has.
    if (feed->view.tag() == tag && (role() != Role::kEdge || feed->view.has_sent_to(from.id)) &&
        may_answer(now, from))
      feed->view.introduce(now, from.id);
  }
}

void Host::State::handle_introduction(LocalTime now, const Peer& from,
                                      const Introduction& introduction) {
  const bool is_new_source = peer_feeds_.learn(now, from, introduction);
  OpenFeed* feed = find(introduction.feed);
  if (feed == nullptr) return;
  if (is_new_source) feed->node.peer_up(now, from);
  if (role() == Role::kSource && !introduction.publisher && may_answer(now, from)) {
    feed->view.introduce(now, from.id);
  }
}

void Host::State::handle_hello(LocalTime now, const Peer& from, const Hello& hello) {
  if (!hellos_.receive(now, from, hello)) return;
  for (const Hello::Feed& listed : hello.feeds) {
    const PeerFeeds::Meaning* meaning = peer_feeds_.meaning_of(now, from, listed.tag);
    if (meaning == nullptr || from.role() != Role::kRelay || listed.unwanted_for >= kKeptUnwanted) {
      continue;
    }
    if (OpenFeed* feed = find_or_open(now, meaning->name)) {
      feed->wanted_at = std::max(feed->wanted_at, now - listed.unwanted_for);
    }
  }
  if (role() != Role::kSource || from.role() != Role::kRelay) return;
  for (const auto& [name, feed] : feeds_) {
    feed->node.directory().handle_announcement(now, {from.id, from.role(), from.address},
                                               hello.announcement);
  }
}

void Host::State::handle_parcel(LocalTime now, const Peer& from, Parcel parcel) {
  const bool is_from_edge = from.role() == Role::kEdge;
  if (is_from_edge && (role() == Role::kEdge || parcel.edge != from.id || !may_answer(now, from)))
    return;
  if (role() != Role::kRelay) {
    if (parcels_.size() == kMostParcels) parcels_.erase(parcels_.begin());
    parcel.via = from.id;
    return parcels_.push_back(std::move(parcel));
  }
  for (const Peer* peer : links_.peers()) {
    const bool is_next = is_from_edge ? peer_feeds_.publishes(*peer, parcel.feed)
                                      : peer->id == parcel.edge && from.role() == Role::kSource;
    if (is_next) links_.send(now, peer->id, encode_message(HostMessage::kParcel, parcel));
  }
}

void Host::State::handle_twin_note(LocalTime now, const Peer& from, ByteView message) {
  if (may_answer(now, from))
    twin_notes_.handle_message(now, from, message, *policy_for({}).membership);
}

void Host::State::tell_dates(LocalTime now, const Peer& edge) {
  std::vector<FeedDate> dates;
  std::set<std::string> names;
  std::ranges::copy(
      role() == Role::kSource ? links_.credentials().published_feeds() : peer_feeds_.published(),
      std::inserter(names, names.end()));
  // A relay may have no link to a feed's source, and draw it through another.
  for (const auto& [name, feed] : feeds_) names.insert(name);
  if (role() == Role::kRelay) names.merge(control_.rights().timed_feeds(edge.id));
  for (const std::string& name : names) {
    if (!control_.rights().depends_on_date(edge.id, name) || dates.size() == kMaxFeeds) continue;
    if (const std::optional<UtcTime> date = dates_.of(now, feed_id(name))) {
      dates.push_back({feed_id(name), *date, control_.rights().latency_of(name)});
    } else {
      find_or_open(now, name);
    }
  }
  for (const Bytes& message : encode_lists(HostMessage::kDates, dates, kSafeMessageBytes)) {
    links_.send(now, edge.id, message);
  }
}

void Host::State::hear_dates(LocalTime now, const std::vector<FeedDate>& dates) {
  for (const FeedSettings& listed : listed_) {
    const auto told = std::ranges::find(dates, feed_id(listed.name), &FeedDate::feed);
    const OpenFeed* feed = find(listed.name);
    const bool knows_better = feed != nullptr && feed->node.has_fresh_beacon(now);
    if (told == dates.end() || knows_better) continue;
    // No server's word may end a right sooner. The source's beacon corrects one that is too long.
    if (told->latency > control_.rights().latency_of(listed.name) && told->latency <= kMaxLatency)
      control_.note_latency(listed.name, told->latency);
    own_rights_.hear_date(now, listed.name, told->date);
  }
}

}  // namespace lockstep
