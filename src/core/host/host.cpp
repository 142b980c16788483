#include "core/host/host.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/host/hellos.h"
#include "core/host/memory.h"
#include "core/host/own_rights.h"
#include "core/host/processor_load.h"
#include "core/host/reception.h"
#include "core/host/shares.h"
#include "core/tree/messages.h"

namespace lockstep {
namespace {

/// A multiple of the feeds' own tick, so that it needs no wake-up of its own.
constexpr Duration kTick = 100ms;
constexpr Duration kShareEvery = 20ms;
/// A site that is cut off for less than this finds its relay ready when it returns.
constexpr Duration kKeptUnwanted = 60s;
/// Feeds whose source a relay has no link to. Anyone can make up their names, so they are few.
constexpr size_t kMostUnproved = 8;

/// What a feed asked for when it last advanced. Most turns concern few feeds, and asking all the
/// others again would cost a host with many more than the work itself.
struct Scheduled {
  OpenFeed* feed = nullptr;
  LocalTime wake = kLongAgo;
  Duration patience{};
};

}  // namespace

class Host::State final : LinkListener, EventSink {
 public:
  State(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
        Platform& platform, LocalTime now);

 private:
  friend class Host;

  void peer_up(LocalTime now, const Peer& peer) override;
  void peer_down(LocalTime now, NodeId peer) override;
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;
  void report(Event event) override;

  void handle_host_message(LocalTime now, const Peer& from, ByteView message);
  void handle_introduction(LocalTime now, const Peer& from, const Introduction& introduction);
  void handle_hello(LocalTime now, const Peer& from, const Hello& hello);

  bool may_answer(LocalTime now, const Peer& peer) {
    return answers_.try_emplace(peer.id, 10ms, 2 * kMaxFeeds).first->second.allow(now);
  }
  void tell_dates(LocalTime now, const Peer& edge);
  void hear_dates(LocalTime now, const std::vector<FeedDate>& dates);

  [[nodiscard]] OpenFeed* find(std::string_view name) const;
  [[nodiscard]] OpenFeed* foremost() const;
  [[nodiscard]] bool is_listed(const std::string& name) const;
  /// At a relay, opens the feed if it is not open and there is room.
  OpenFeed* find_or_open(LocalTime now, const std::string& name);
  OpenFeed& open(LocalTime now, const FeedSettings& settings);
  void close_if(LocalTime now, auto is_done);

  void reschedule();
  void advance(LocalTime now);
  void tick(LocalTime now);
  void drop_presumed_feed(LocalTime now);
  void share_rates(LocalTime now);
  void obey_controls();
  /// The addresses in its file, and those that it remembers.
  [[nodiscard]] std::vector<Address> contacts() const;
  /// Gives a feed what the host remembers.
  void remind(Node& node) const;
  /// Opens and closes an edge's feeds as its rights begin and end.
  void follow_rights(LocalTime now);
  [[nodiscard]] NodeStatus status(LocalTime now, std::string_view name) const;
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }

  NodeSettings settings_;
  Platform& platform_;
  SecretSource secrets_;
  Links links_;
  PeerFeeds peer_feeds_{links_};
  Control control_;
  Reception reception_;
  OpenFeeds feeds_;
  std::vector<Scheduled> schedule_;
  Memory memory_;
  Hellos hellos_;
  FeedDates dates_;
  ProcessorLoad processor_;
  OwnRights own_rights_{links_, control_, dates_, platform_};

  std::vector<FeedSettings> listed_;
  std::vector<std::string> priority_;
  unsigned feeds_opened_ = 0;
  bool draining_ = false;
  LocalTime next_tick_;
  LocalTime next_sharing_;
  /// For each peer's questions.
  std::unordered_map<NodeId, RateLimit> answers_;
  std::uint64_t stray_bytes_ = 0;
};

Host::State::State(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
                   Platform& platform, LocalTime now)
    : settings_(std::move(settings)),
      platform_(platform),
      secrets_(keyed_digest(seed, bytes_of("feeds"))),
      links_(credentials, settings_.region, keyed_digest(seed, bytes_of("links")), platform, *this,
             *this, Presence::kMember, settings_.lines),
      control_(links_, platform, [this] { obey_controls(); }),
      reception_(
          links_, [this](LocalTime at) { return status(at, {}); },
          [this] {
            OpenFeed* feed = foremost();
            return feed != nullptr ? std::span(feed->node.router().servers())
                                   : std::span<const Router::Server>();
          }),
      hellos_(links_, peer_feeds_, feeds_, secrets_.next_number()),
      next_tick_(now),
      next_sharing_(now) {}

void Host::State::report(Event event) {
  for (const auto& [name, feed] : feeds_) feed->node.observe(event);
  platform_.report(std::move(event));
}

void Host::State::peer_up(LocalTime now, const Peer& peer) {
  peer_feeds_.peer_up(peer);
  for (const auto& [name, feed] : feeds_) {
    if (feed->view.is_member(peer)) feed->node.peer_up(now, peer);
  }
  control_.peer_up(now, peer);
}

void Host::State::peer_down(LocalTime now, NodeId peer) {
  for (const auto& [name, feed] : feeds_) {
    feed->node.peer_down(now, peer);
    feed->view.forget(peer);
  }
  peer_feeds_.forget(peer);
  hellos_.forget(peer);
  answers_.erase(peer);
}

void Host::State::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                 ByteView message) {
  if (channel_of(message[0]) == Channel::kControl) {
    return control_.handle_message(now, from, message);
  }
  if (channel_of(message[0]) == Channel::kHost) return handle_host_message(now, from, message);

  const FeedTag tag = take_tag(message);
  const std::string* name = message.empty() ? nullptr : peer_feeds_.name_of(now, from.id, tag);
  OpenFeed* feed = name != nullptr ? find(*name) : nullptr;
  const bool is_from_edge = from.role() == Role::kEdge;
  if (feed == nullptr && name != nullptr && is_from_edge &&
      control_.rights().allows(from.id, *name, dates_.of(now, feed_id(*name), kKeptUnwanted))) {
    feed = find_or_open(now, *name);
  }
  if (feed == nullptr && name != nullptr) stray_bytes_ += message.size();
  if (feed == nullptr || !feed->view.admits(now, from)) return;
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
  if (is_from_edge) feed->wanted_at = now;
  schedule_[feed->place].wake = kLongAgo;
  feed->node.handle_message(now, arrived, from, path, message);
}

void Host::State::handle_host_message(LocalTime now, const Peer& from, ByteView message) {
  const ByteView body = message.subspan(1);
  switch (static_cast<HostMessage>(message[0])) {
    case HostMessage::kIntroduction:
      if (const auto read = decode<Introduction>(body)) handle_introduction(now, from, *read);
      return;
    case HostMessage::kAskTag:
      for (const auto tag = decode<FeedTag>(body); const auto& [name, feed] : feeds_) {
        if (feed->view.tag() == tag && may_answer(now, from)) feed->view.introduce(now, from.id);
      }
      return;
    case HostMessage::kHello:
      if (const auto read = decode<Hello>(body)) handle_hello(now, from, *read);
      return;
    case HostMessage::kAskDates:
      if (role() != Role::kEdge && may_answer(now, from)) tell_dates(now, from);
      return;
    case HostMessage::kDates:
      if (role() != Role::kEdge || from.role() == Role::kEdge) return;
      if (const auto read = decode<std::vector<FeedDate>>(body)) hear_dates(now, *read);
      return;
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
    const std::string* name = peer_feeds_.name_of(now, from.id, listed.tag);
    if (name == nullptr || from.role() != Role::kRelay || listed.unwanted_for >= kKeptUnwanted) {
      continue;
    }
    if (OpenFeed* feed = find_or_open(now, *name)) {
      feed->wanted_at = std::max(feed->wanted_at, now - listed.unwanted_for);
    }
  }
  if (role() != Role::kSource || from.role() != Role::kRelay) return;
  for (const auto& [name, feed] : feeds_) {
    feed->node.list_relay(now, from, hello.announcement);
  }
}

void Host::State::tell_dates(LocalTime now, const Peer& edge) {
  std::vector<FeedDate> dates;
  for (const std::string& name :
       role() == Role::kSource ? links_.credentials().published_feeds() : peer_feeds_.published()) {
    if (!control_.rights().depends_on_date(edge.id, name) || dates.size() == kMaxFeeds) continue;
    if (const std::optional<UtcTime> date = dates_.of(now, feed_id(name))) {
      dates.push_back({feed_id(name), *date});
    } else {
      find_or_open(now, name);
    }
  }
  links_.send(now, edge.id, encode(HostMessage::kDates, dates));
}

void Host::State::hear_dates(LocalTime now, const std::vector<FeedDate>& dates) {
  for (const FeedSettings& listed : listed_) {
    const auto told = std::ranges::find(dates, feed_id(listed.name), &FeedDate::feed);
    const OpenFeed* feed = find(listed.name);
    const bool knows_better = feed != nullptr && feed->node.has_fresh_beacon(now);
    if (told != dates.end() && !knows_better) own_rights_.hear_date(now, listed.name, told->date);
  }
}

void Host::State::follow_rights(LocalTime now) {
  for (const FeedSettings& listed : listed_) {
    const OpenFeed* open_feed = find(listed.name);
    if (!own_rights_.review(now, listed.name)) {
      close_if(now, [&](const OpenFeed& feed) { return &feed == open_feed; });
    } else if (open_feed == nullptr) {
      open(now, listed);
    }
  }
}

OpenFeed* Host::State::find(std::string_view name) const {
  const auto found = feeds_.find(name);
  return found == feeds_.end() ? nullptr : found->second.get();
}

OpenFeed* Host::State::foremost() const {
  for (const FeedSettings& listed : listed_) {
    if (OpenFeed* feed = find(listed.name)) return feed;
  }
  return feeds_.empty() ? nullptr : feeds_.begin()->second.get();
}

bool Host::State::is_listed(const std::string& name) const {
  return std::ranges::count(listed_, name, &FeedSettings::name) > 0;
}

OpenFeed* Host::State::find_or_open(LocalTime now, const std::string& name) {
  if (OpenFeed* feed = find(name)) return feed;
  if (role() != Role::kRelay || draining_) return nullptr;
  const auto unproved = static_cast<size_t>(std::ranges::count_if(feeds_, [&](const auto& entry) {
    return !entry.second->node.signed_date(now) && !peer_feeds_.has_publisher(entry.first);
  }));
  const bool has_room = peer_feeds_.has_publisher(name) ? feeds_.size() - unproved < kMaxFeeds
                                                        : unproved < kMostUnproved;
  return has_room ? &open(now, {.name = name, .on_demand = true}) : nullptr;
}

OpenFeed& Host::State::open(LocalTime now, const FeedSettings& settings) {
  FeedTag tag = FeedTag::kSetsOwn;
  const auto is_taken = [&](const auto& entry) { return entry.second->view.tag() == tag; };
  while (settings.name != links_.feed() &&
         (tag == FeedTag::kSetsOwn || std::ranges::any_of(feeds_, is_taken))) {
    tag = static_cast<FeedTag>(++feeds_opened_ & static_cast<unsigned>(FeedTag::kLast));
  }
  FrameOutput* output = role() == Role::kEdge ? &platform_.output_for(settings.name) : nullptr;
  auto opened = std::make_unique<OpenFeed>(
      OpenFeed::Shared{settings_, links_, peer_feeds_, control_, platform_}, settings, tag,
      secrets_.next(), output, now);
  OpenFeed& feed = *(feeds_[settings.name] = std::move(opened));
  feed.wanted_at = next_sharing_ = now;
  reschedule();
  feed.node.set_policy(control_.policy_for(settings.name));
  remind(feed.node);
  platform_.feed_opened(now, feed.node);
  for (const Peer* peer : feed.view.peers()) feed.node.peer_up(now, *peer);
  return feed;
}

void Host::State::close_if(LocalTime now, auto is_done) {
  const size_t closed = std::erase_if(feeds_, [&](const auto& entry) {
    if (!is_done(*entry.second)) return false;
    platform_.feed_closing(now, entry.second->node);
    return true;
  });
  if (closed > 0) reschedule();
}

void Host::State::reschedule() {
  schedule_.clear();
  for (const auto& [name, feed] : feeds_) {
    feed->place = schedule_.size();
    schedule_.push_back({feed.get()});
  }
}

void Host::State::obey_controls() {
  for (const auto& [name, feed] : feeds_) feed->node.set_policy(control_.policy_for(name));
  // Feeds are closed there, since this may be called from within one.
  next_tick_ = kLongAgo;
}

std::vector<Address> Host::State::contacts() const {
  std::vector<Address> addresses = settings_.join;
  for (const Address& address : memory_.servers()) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

void Host::State::remind(Node& node) const {
  node.set_join(contacts());
  if (const SignedEpoch* signed_epoch = memory_.epoch_of(node.feed())) node.recall(*signed_epoch);
}

void Host::State::advance(LocalTime now) {
  if (now >= next_sharing_) share_rates(now);
  for (Scheduled& entry : schedule_) {
    // A source's input goes straight to its nodes.
    if (now < entry.wake && role() != Role::kSource) continue;
    Node& node = entry.feed->node;
    node.advance(now);
    entry = {entry.feed, node.next_wake(), node.patience()};
  }
  if (now >= next_tick_) tick(now);
  links_.advance(now);
}

void Host::State::tick(LocalTime now) {
  next_tick_ = next_on_grid(now, kTick);
  control_.tick(now);
  // A source whose date is early must not keep expired keys alive for the others' feeds.
  std::optional<UtcTime> latest;
  for (const auto& [name, feed] : feeds_) {
    if (feed->node.has_fresh_beacon(now)) {
      latest = std::max(latest, feed->node.signed_date(now));
      dates_.note(now, feed_id(name), *feed->node.signed_date(now));
    }
    if (is_listed(name)) feed->wanted_at = now;
  }
  if (latest) links_.set_date(now, *latest);
  if (latest || !peer_feeds_.published().empty()) drop_presumed_feed(now);
  close_if(now, [&](const OpenFeed& feed) { return now >= feed.wanted_at + kKeptUnwanted; });

  dates_.forget_old(now);
  if (role() == Role::kEdge) {
    follow_rights(now);
    own_rights_.ask_dates(now, listed_, !feeds_.empty());
  } else {
    hellos_.send(now, settings_);
  }
  if (memory_.review(now, links_.credentials().certificate, feeds_)) {
    for (const auto& [name, feed] : feeds_) feed->node.set_join(contacts());
  }
  // Each open feed does this for itself.
  if (!feeds_.empty()) return;
  for (const Address& address : contacts()) links_.dial(now, address, Urgency::kBackground);
}

// Called once some feed is known to have a source. If the presumed one turns up after all, it is
// drawn on demand like the others.
void Host::State::drop_presumed_feed(LocalTime now) {
  const auto presumed = std::ranges::find(listed_, true, &FeedSettings::presumed);
  const OpenFeed* open_feed = presumed != listed_.end() ? find(presumed->name) : nullptr;
  if (open_feed == nullptr || open_feed->node.signed_date(now) ||
      peer_feeds_.has_publisher(presumed->name))
    return;
  listed_.erase(presumed);
  close_if(now, [&](const OpenFeed& feed) { return &feed == open_feed; });
}

void Host::State::share_rates(LocalTime now) {
  next_sharing_ = next_on_grid(now, kShareEvery);
  const auto parts_of = [&](std::optional<double> whole_bps, auto need_of, auto part) {
    std::vector<std::optional<double>> parts(feeds_.size());
    if (!whole_bps) return parts;
    std::vector<Claim> claims;
    for (const auto& [name, feed] : feeds_) {
      const auto rank = std::ranges::find(priority_, name) - priority_.begin();
      claims.push_back({static_cast<size_t>(rank), std::invoke(need_of, feed->node)});
    }
    std::ranges::transform(divide(*whole_bps, claims), parts.begin(), part);
    return parts;
  };
  const std::optional<double> stated = settings_.uplink_bps;
  const std::optional<double> capacity = tighter(stated, processor_.capacity_bps());
  const auto up = parts_of(stated, &Node::uplink_need, &RateShare::bps);
  const auto work = parts_of(processor_.limit_bps(), &Node::uplink_need, &RateShare::bps);
  const auto ceilings = parts_of(capacity, &Node::uplink_need, &RateShare::ceiling_bps);
  const auto down = parts_of(settings_.downlink_bps, &Node::downlink_need, &RateShare::bps);
  for (size_t index = 0; const auto& [name, feed] : feeds_) {
    feed->node.set_rates(
        {up[index], ceilings[index], down[index], work[index], capacity != stated});
    ++index;
  }
}

NodeStatus Host::State::status(LocalTime now, std::string_view name) const {
  if (const OpenFeed* feed = name.empty() ? foremost() : find(name)) return feed->node.status(now);
  const Certificate& own = links_.credentials().certificate;
  return {.feed = std::string(name),
          .name = own.name,
          .region = settings_.region,
          .site = own.role == Role::kEdge ? settings_.site.value_or(own.name) : "",
          .role = own.role,
          .state = draining_                 ? NodeState::kDraining
                   : own_rights_.lacks_any() ? NodeState::kNoRight
                                             : NodeState::kIdle,
          .key_expires = own.expires};
}

Host::Host(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
           Platform& platform, LocalTime now)
    : state_(std::make_unique<State>(std::move(settings), credentials, seed, platform, now)) {}

Host::~Host() = default;

void Host::set_feeds(LocalTime now, std::vector<FeedSettings> feeds) {
  State& state = *state_;
  if (feeds.size() > kMaxFeeds) {
    throw std::invalid_argument(fmt::format("a host carries at most {} feeds", kMaxFeeds));
  }
  for (FeedSettings& feed : feeds) {
    if (feed.name.empty()) feed.name = state.links_.feed();
    if (!state.links_.credentials().for_feed(feed.name)) {
      throw std::invalid_argument("this source's key is not for the feed " + feed.name);
    }
  }
  for (const FeedSettings& old : std::exchange(state.listed_, std::move(feeds))) {
    if (!state.is_listed(old.name)) state.own_rights_.forget(old.name);
  }
  // A relay's children may still want what is no longer listed.
  state.close_if(now, [&](const OpenFeed& feed) {
    return state.role() != Role::kRelay && !state.is_listed(feed.view.feed());
  });
  if (state.role() == Role::kEdge) return state.follow_rights(now);
  for (const FeedSettings& feed : state.listed_) {
    if (OpenFeed* running = state.find(feed.name)) {
      running->node.set_latency(feed);
    } else {
      state.open(now, feed);
    }
  }
}

void Host::set_priority(std::vector<std::string> feeds) { state_->priority_ = std::move(feeds); }

void Host::handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                           MutableBytes datagram) {
  state_->links_.handle_datagram(now, arrived, line, from, datagram);
}

void Host::handle_date(LocalTime now, UtcTime date) {
  state_->links_.set_host_date(now, date);
  state_->dates_.note_host_date(now, date);
  for (const auto& [name, feed] : state_->feeds_) feed->node.handle_date(now, date);
}

void Host::advance(LocalTime now) { state_->advance(now); }

void Host::note_busy(LocalTime now, Duration busy) {
  state_->processor_.note(now, busy, state_->links_.wire_bytes_sent());
}

LocalTime Host::next_wake() const {
  // Handshakes wait for a tick: a wake-up costs more than all their work.
  LocalTime wake = state_->next_tick_;
  if (state_->feeds_.empty()) wake = std::min(wake, state_->links_.next_wake());
  for (const Scheduled& entry : state_->schedule_) wake = std::min(wake, entry.wake);
  return wake;
}

Duration Host::patience() const {
  if (state_->schedule_.empty()) return 0ms;
  return std::ranges::min(state_->schedule_, {}, &Scheduled::patience).patience;
}

void Host::set_join(std::vector<Address> addresses) {
  state_->settings_.join = std::move(addresses);
  for (const auto& [name, feed] : state_->feeds_) feed->node.set_join(state_->contacts());
}

void Host::restore_memory(ByteView saved) {
  state_->memory_.restore(saved);
  for (const auto& [name, feed] : state_->feeds_) state_->remind(feed->node);
}

std::optional<Bytes> Host::take_unsaved_memory() { return state_->memory_.take_unsaved(); }

void Host::set_public_address(const Address& address) {
  for (const auto& [name, feed] : state_->feeds_) feed->node.set_public_address(address);
  state_->settings_.public_address = address;
}

void Host::replace_credentials(LocalTime now, Credentials credentials) {
  state_->links_.replace_credentials(now, std::move(credentials));
  for (const auto& [name, feed] : state_->feeds_) feed->view.renew_credentials();
}

void Host::drain(LocalTime now) {
  state_->draining_ = true;
  for (const auto& [name, feed] : state_->feeds_) feed->node.drain(now);
}

bool Host::drained() const {
  return state_->draining_ && std::ranges::all_of(feeds(), &Node::drained);
}

Node* Host::feed(std::string_view name) const {
  OpenFeed* feed = state_->find(name.empty() ? state_->links_.feed() : name);
  return feed != nullptr ? &feed->node : nullptr;
}

std::vector<Node*> Host::feeds() const {
  std::vector<Node*> nodes;
  for (const auto& [name, feed] : state_->feeds_) nodes.push_back(&feed->node);
  return nodes;
}

NodeStatus Host::status(LocalTime now, std::string_view feed) const {
  return state_->status(now, feed);
}

std::vector<std::string> Host::listed_feeds() const {
  std::vector<std::string> names;
  for (const FeedSettings& feed : state_->listed_) names.push_back(feed.name);
  return names;
}

bool Host::has_right(LocalTime now, NodeId edge, const std::string& feed) const {
  return state_->control_.rights().allows(edge, feed, state_->dates_.best(now, feed_id(feed)));
}

std::uint64_t Host::stray_bytes() const { return state_->stray_bytes_; }

Links& Host::links() { return state_->links_; }

Control& Host::control() { return state_->control_; }

}  // namespace lockstep
