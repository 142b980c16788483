// The part of a Host that opens and closes its feeds, and shares its lines and time among them.

#include "core/base/host_name.h"
#include "core/base/invariant.h"
#include "core/host/host_state.h"

namespace lockstep {
namespace {

/// A multiple of the feeds' own tick, so that it needs no wake-up of its own.
constexpr Duration kTick = 100ms;
constexpr Duration kShareEvery = 20ms;
/// Feeds whose source a relay has no link to. Anyone can make up their names, so they are few.
constexpr std::ptrdiff_t kMostUnproved = 8;
/// Longer than an encoder is tried out for.
constexpr Duration kBackOnAir = 30s;
/// Time for the servers to find out that another host has this one's name.
constexpr Duration kNewFor = 5s;

}  // namespace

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

OpenFeed::Shared Host::State::shared() {
  return {settings_, links_, outbox_, path_meters_, peer_feeds_, control_, dates_, platform_};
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

std::vector<OpenFeed*> Host::State::ranked() const {
  std::vector<OpenFeed*> order;
  std::vector<bool> is_placed(schedule_.size());
  const auto place = [&](OpenFeed* feed) {
    if (feed == nullptr || is_placed[feed->place]) return;
    is_placed[feed->place] = true;
    order.push_back(feed);
  };
  for (const std::string& name : priority_) place(find(name));
  for (const FeedSettings& listed : listed_) place(find(listed.name));
  for (const Scheduled& entry : schedule_) place(entry.feed);
  return order;
}

bool Host::State::is_listed(const std::string& name) const {
  return std::ranges::count(listed_, name, &FeedSettings::name) > 0;
}

OpenFeed* Host::State::find_or_open(LocalTime now, const std::string& name) {
  if (OpenFeed* feed = find(name)) return feed;
  if (role() != Role::kRelay || draining_) return nullptr;
  const auto is_unproved = [&](const auto& entry) {
    return !entry.second->node.signed_date(now) && !peer_feeds_.has_publisher(entry.first);
  };
  // Feeds that another relay can reach have places of their own, which later matches cannot fill.
  const bool is_in_reach = hellos_.is_in_reach(name);
  const auto is_rival = [&](const auto& entry) {
    return is_unproved(entry) && hellos_.is_in_reach(entry.first) == is_in_reach;
  };
  const bool has_room =
      std::ssize(feeds_) - std::ranges::count_if(feeds_, is_unproved) < std::ptrdiff_t{kMaxFeeds} &&
      (peer_feeds_.has_publisher(name) || std::ranges::count_if(feeds_, is_rival) < kMostUnproved);
  return has_room ? &open(now, {.name = name, .on_demand = true}) : nullptr;
}

void Host::State::wake(LocalTime now, const std::string& name) {
  if (OpenFeed* feed = role() == Role::kRelay ? find_or_open(now, name) : nullptr)
    feed->wanted_at = now;
}

OpenFeed& Host::State::open(LocalTime now, const FeedSettings& settings) {
  ENSURE_IN_TESTS(find(settings.name) == nullptr, "a feed is opened only while it is closed");
  FeedTag tag = FeedTag::kSetsOwn;
  const auto is_taken = [&](const auto& entry) { return entry.second->view.tag() == tag; };
  while (settings.name != links_.feed() &&
         (tag == FeedTag::kSetsOwn || std::ranges::any_of(feeds_, is_taken))) {
    tag = static_cast<FeedTag>(++feeds_opened_ & static_cast<unsigned>(FeedTag::kLast));
  }
  ENSURE_IN_TESTS(std::ranges::none_of(feeds_, is_taken), "no two feeds have one tag");
  FrameOutput* output = role() == Role::kEdge ? &platform_.output_for(settings.name) : nullptr;
  auto opened = std::make_unique<OpenFeed>(shared(), settings, tag, secrets_.next(),
                                           seats_.of(now, settings.name), output, now);
  OpenFeed& feed = *(feeds_[settings.name] = std::move(opened));
  feed.wanted_at = next_sharing_ = now;
  reschedule();
  feed.node.set_policy(policy_for(settings.name));
  if (draining_) feed.node.drain(now);
  remind(feed.node);
  clocks_.remind(feed.node);
  platform_.feed_opened(now, feed.node);
  if (const auto left = inherited_.extract(settings.name)) feed.node.take_over(now, left.mapped());
  for (const Peer* peer : feed.view.peers()) feed.node.peer_up(now, *peer);
  lent_clocks_.conclude(now, feed);
  return feed;
}

void Host::State::close_if(LocalTime now, const std::function<bool(const OpenFeed&)>& is_done) {
  const size_t closed = std::erase_if(feeds_, [&](const auto& entry) {
    if (!is_done(*entry.second)) return false;
    clocks_.keep(now, entry.second->node);
    seats_.feed_closing(now, entry.second->node);
    platform_.feed_closing(now, entry.second->node);
    lent_clocks_.feed_closing(now, *entry.second);
    return true;
  });
  if (closed == 0) return;
  peer_feeds_.forget_open_feeds();
  reschedule();
}

void Host::State::reschedule() {
  schedule_.clear();
  for (const auto& [name, feed] : feeds_) {
    feed->place = schedule_.size();
    feed->node.set_shares_datagrams(feeds_.size() > 1);
    schedule_.push_back({feed.get()});
  }
  if (role() != Role::kEdge) rank_uplinks();
}

void Host::State::rank_uplinks() {
  std::vector<Fanout*> fanouts;
  for (OpenFeed* feed : ranked()) fanouts.push_back(&feed->node.fanout());
  uplinks_.set_feeds(std::move(fanouts));
}

void Host::State::obey_controls() {
  for (const auto& [name, feed] : feeds_) feed->node.set_policy(policy_for(name));
  // Feeds are closed there, since this may be called from within one.
  next_tick_ = kLongAgo;
}

Duration Host::State::least_latency(const std::string& feed) const {
  const auto listed = std::ranges::find(listed_, feed, &FeedSettings::name);
  return role() == Role::kSource && listed != listed_.end() ? listed->encoder_delay + kMinLatency
                                                            : 0ns;
}

Policy Host::State::policy_for(const std::string& feed) const {
  const UtcTime date = dates_.best(ticked_at_, feed_id(feed));
  Policy policy = control_.policy_for(feed, date);
  if (role() == Role::kSource) policy.warning_of_end = control_.warning_of_end(feed, date);
  // No frame could meet it, so every site would go dark.
  if (policy.latency && policy.latency < least_latency(feed)) policy.latency = usable_latency(feed);
  return policy;
}

std::optional<Duration> Host::State::usable_latency(const std::string& feed) const {
  const OpenFeed* open_feed = find(feed);
  const SignedEpoch* epoch = open_feed != nullptr ? open_feed->node.signed_epoch() : nullptr;
  const auto listed = std::ranges::find(listed_, feed, &FeedSettings::name);
  if (epoch == nullptr || listed == listed_.end()) return std::nullopt;
  const Duration latency = epoch->beacon.body.latency;
  return latency == listed->latency || latency < least_latency(feed) ? std::nullopt
                                                                     : std::optional(latency);
}

// So that the control which it replaced outlasts a restart, and `controls` lists what holds.
void Host::State::overrule_unusable_latency(LocalTime now, const OpenFeed& feed) {
  const std::string& name = feed.view.feed();
  const SignedEpoch* epoch = feed.node.signed_epoch();
  const std::optional<Duration> ordered = control_.policy_for(name).latency;
  if (!ordered || *ordered >= least_latency(name) || epoch == nullptr ||
      epoch->epoch_start.body.source.id() != links_.credentials().certificate.id()) {
    return;
  }
  const std::optional<Duration> usable = usable_latency(name);
  // Until the keepers have voted, policy_for() keeps the feed going all the same.
  control_.amend(now,
                 {.kind = RecordKind::kLatency,
                  .in_force = usable.has_value(),
                  .latency = usable.value_or(0ns)},
                 name);
}

std::vector<Address> Host::State::contacts() const {
  std::vector<Address> addresses = settings_.join;
  for (const Address& address : memory_.servers()) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

void Host::State::remind(Node& node) {
  node.set_join(contacts());
  if (const SignedEpoch* signed_epoch = memory_.epoch_of(node.feed())) node.recall(*signed_epoch);
  if (const auto bookmark = memory_.take_bookmark(node.feed())) node.recall(*bookmark);
}

void Host::State::tick(LocalTime now) {
  ticked_at_ = now;
  next_tick_ = next_on_grid(now, kTick);
  give_up_name_if_taken(now);
  take_name_back_if_free(now);
  control_.tick(now);
  registrar_.tick(now);
  remote_desk_.tick(now);
  // A source whose date is early must not keep expired keys alive for the others' feeds.
  std::optional<UtcTime> latest;
  bool has_beacon = false;
  for (const auto& [name, feed] : feeds_) {
    if (feed->node.has_fresh_beacon(now)) {
      has_beacon = true;
      const Beacon& beacon = feed->node.signed_epoch()->beacon.body;
      const std::optional<UtcTime> date = feed->node.signed_date(now);
      if (dates_.offer(now, feed_id(name), beacon.time, *date)) latest = std::max(latest, date);
      control_.note_latency(name, feed->latency.update(now, beacon.latency));
    }
    if (is_listed(name)) feed->wanted_at = now;
    if (role() == Role::kSource) {
      overrule_unusable_latency(now, *feed);
      review_air(now, *feed);
    }
  }
  if (latest) links_.set_date(now, *latest);
  if (has_beacon || !peer_feeds_.published().empty()) drop_presumed_feed(now);
  close_if(now, [&](const OpenFeed& feed) { return now >= feed.wanted_at + kKeptUnwanted; });

  dates_.forget_old(now);
  if (role() == Role::kEdge) {
    follow_rights(now);
    own_rights_.ask_dates(now, listed_, !feeds_.empty());
  } else {
    hellos_.send(now, settings_, draining_);
  }
  if (role() == Role::kSource) review_shortlists(now);
  seats_.tick(now, hellos_.do_all_keep_seats());
  if (memory_.review(now, links_.credentials().certificate, feeds_)) {
    for (const auto& [name, feed] : feeds_) feed->node.set_join(contacts());
  }
  // Each open feed does this for itself.
  if (!feeds_.empty()) return;
  for (const Address& address : contacts()) links_.dial(now, address, Urgency::kBackground);
}

void Host::State::review_shortlists(LocalTime now) {
  RelayLoads loads;
  for (const auto& [name, feed] : feeds_) feed->node.directory().add_loads(loads);
  for (OpenFeed* feed : ranked()) feed->node.directory().review_shortlist(now, loads);
}

// Matches begin and end. A feed without any is on air again once its encoder is back, or an
// `off-air` with no end that was forgotten would silence the next failure.
void Host::State::review_air(LocalTime now, OpenFeed& feed) {
  const std::string& name = feed.view.feed();
  const Policy policy = policy_for(name);
  feed.node.set_policy(policy);
  const Decisions& decisions = *control_.decisions();
  if (!policy.off_air || !decisions.matches_on(name).empty() ||
      decisions.control(name, RecordKind::kOffAir).value_or(ControlFact{}).period.has_end()) {
    return feed.rested_at.reset();
  }
  // A source that starts cannot know that the encoder has run all along.
  const NodeStatus status = feed.node.status(now);
  if (const NodeState state = status.state; state == NodeState::kOffAir ||
                                            state == NodeState::kStarting ||
                                            (status.input && is_slate_up(status.input->legs))) {
    feed.rested_at = now;
  } else if (state == NodeState::kLive && feed.rested_at && now > *feed.rested_at + kBackOnAir) {
    control_.amend(now, {.kind = RecordKind::kOffAir, .in_force = false}, name);
  }
}

// That takes a fresh start of every feed, which one server's word must not cost a host on air.
void Host::State::give_up_name_if_taken(LocalTime now) {
  if (!links_.is_name_taken(now)) return;
  const auto is_dark = [now](const auto& entry) {
    const NodeState state = entry.second->node.status(now).state;
    return state == NodeState::kStarting || state == NodeState::kStalled ||
           state == NodeState::kIdle;
  };
  const bool has_nothing_to_lose =
      now < started_at_ + kNewFor || std::ranges::all_of(feeds_, is_dark);
  if (!has_nothing_to_lose || !renamings_.allow(now)) return;
  // The links end first, so that no farewell is said in the other host's name.
  links_.take_another_name(now);
  close_if(now, [](const OpenFeed& /*feed*/) { return true; });
  if (role() == Role::kEdge) return follow_rights(now);
  for (const FeedSettings& feed : listed_) open(now, feed);
}

// Only a server that bears its key's own name can vote. Sites ride out a relay's fresh start, but
// not that of their source.
void Host::State::take_name_back_if_free(LocalTime now) {
  if (role() == Role::kEdge || draining_ || !links_.is_own_name_free(now)) return;
  const auto is_live = [now](const auto& entry) {
    return entry.second->node.status(now).state == NodeState::kLive;
  };
  if (role() == Role::kSource && std::ranges::any_of(feeds_, is_live)) return;
  close_if(now, [](const OpenFeed& /*feed*/) { return true; });
  links_.take_own_name(now);
  for (const FeedSettings& feed : listed_) open(now, feed);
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

void Host::State::share_processor(LocalTime now, std::span<OpenFeed* const> feeds) {
  const auto makes_work = [now](const OpenFeed* feed) { return feed->makes_work(now); };
  turn_.feeds = std::ranges::count_if(feeds, makes_work);
  turn_.is_pressed = false;
  size_t place = 0;
  for (OpenFeed* feed : feeds) {
    Downlinks::Taker& taker = feed->taker;
    place += makes_work(feed) ? 1 : 0;
    const bool is_shed = makes_work(feed) && place > 1 && place + shedding_.count() > turn_.feeds;
    if (is_shed != taker.ration.is_shed) taker.ration = {.gives_way = is_shed, .is_shed = is_shed};
    turn_.is_pressed |=
        taker.appetite.is_pressed && !taker.appetite.is_held_up_above && !taker.ration.gives_way;
  }
}

void Host::State::share_downlinks(LocalTime now, std::span<OpenFeed* const> feeds) {
  std::vector<Downlinks::Taker*> takers;
  for (OpenFeed* feed : feeds) {
    if (!feed->taker.ration.is_shed) takers.push_back(&feed->taker);
  }
  downlinks_.share(now, takers, links_.lines(), settings_.downlink_bps);
  for (const auto& [name, feed] : feeds_) feed->node.set_ration(feed->taker.ration);
}

void Host::State::share_rates(LocalTime now) {
  next_sharing_ = next_on_grid(now, kShareEvery);
  const std::vector<OpenFeed*> feeds = ranked();
  for (OpenFeed* feed : feeds) feed->taker.appetite = feed->node.appetite(now);
  share_processor(now, feeds);
  share_downlinks(now, feeds);
  if (role() == Role::kEdge) return;
  rank_uplinks();
  control_.set_spare_bps(uplinks_.share(
      now, {settings_.uplink_bps, processor_.capacity_bps(), processor_.limit_bps()}));
  has_children_ = uplinks_.has_children();
}

NodeStatus Host::State::status(LocalTime now, std::string_view name) const {
  if (const OpenFeed* feed = name.empty() ? foremost() : find(name)) return feed->node.status(now);
  const Certificate& own = links_.credentials().certificate;
  return {.feed = std::string(name),
          .name = own.name,
          .region = settings_.region,
          .site = own.role == Role::kEdge ? settings_.site.value_or(std::string(key_name(own.name)))
                                          : "",
          .role = own.role,
          .state = draining_                 ? NodeState::kDraining
                   : own_rights_.lacks_any() ? NodeState::kNoRight
                                             : NodeState::kIdle,
          .key_expires = own.expires};
}

}  // namespace lockstep
