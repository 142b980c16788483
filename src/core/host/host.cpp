#include "core/host/host.h"

#include <fmt/format.h>

#include "core/host/host_state.h"

namespace lockstep {

Host::State::State(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
                   Platform& platform, LocalTime now)
    : settings_(std::move(settings)),
      platform_(platform),
      secrets_(keyed_digest(seed, bytes_of("feeds"))),
      links_(credentials, settings_.region, keyed_digest(seed, bytes_of("links")), platform, *this,
             *this, Presence::kMember, settings_.lines),
      control_(links_, platform, keyed_digest(seed, bytes_of("control")), hooks_for_control()),
      registrar_(links_, control_, platform, platform, keyed_digest(seed, bytes_of("registrar"))),
      remote_desk_(links_, control_, platform, keyed_digest(seed, bytes_of("remote"))),
      reception_(
          links_, control_, remote_desk_, peer_feeds_,
          [this](LocalTime at, const std::string& feed) { return status(at, feed); },
          std::bind_front(&State::known_servers, this)),
      hellos_(links_, peer_feeds_, feeds_, secrets_.next_number()),
      lent_clocks_(shared(), feeds_,
                   SecretSource(keyed_digest(seed, bytes_of("clocks"))).next_number()),
      ticked_at_(now),
      started_at_(now),
      next_tick_(now),
      next_sharing_(now) {}

std::span<const Router::Server> Host::State::known_servers() const {
  OpenFeed* feed = foremost();
  return feed != nullptr ? std::span(feed->node.router().servers())
                         : std::span<const Router::Server>();
}

ControlHooks Host::State::hooks_for_control() {
  return {.obey = std::bind_front(&State::obey_controls, this),
          .servers = std::bind_front(&State::known_servers, this),
          .signed_date =
              [this](LocalTime now) {
                std::optional<UtcTime> date;
                for (const auto& [name, feed] : feeds_)
                  date = date ? date : dates_.of(now, feed_id(name));
                return date;
              },
          .hears_source =
              [this](LocalTime now) {
                return std::ranges::any_of(feeds_, [now](const auto& open) {
                  return open.second->node.has_fresh_beacon(now);
                });
              },
          .has_revoked_source =
              [this] {
                return std::ranges::any_of(feeds_, [this](const auto& open) {
                  const SignedEpoch* epoch = open.second->node.signed_epoch();
                  return epoch != nullptr && links_.is_revoked(epoch->epoch_start.body.source);
                });
              },
          .least_latencies =
              [this] {
                LeastLatencies all;
                for (const FeedSettings& feed : listed_)
                  all.emplace_back(feed.name, least_latency(feed.name));
                return all;
              }};
}

void Host::State::report(Event event) {
  for (const auto& [name, feed] : feeds_) feed->node.observe(event);
  platform_.report(std::move(event));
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
                           MutableBytes datagram, KeySerial opened_by, bool lasts) {
  state_->downlinks_.add_note({.kind = LineNote::Kind::kDatagram,
                               .from = {.line = line},
                               .arrived = arrived,
                               .packet = {.wire_bytes = datagram.size() + kIpUdpBytes}});
  state_->turn_.wait = std::max(state_->turn_.wait, now - arrived);
  state_->datagram_lasts_ = lasts;
  if (!datagram.empty() && EnrolmentPacket{datagram[0]} == EnrolmentPacket::kQuestion &&
      state_->registrar_.handle_datagram(now, line, from, datagram))
    return;
  state_->links_.handle_datagram(now, arrived, line, from, datagram, opened_by);
}

void Host::handle_date(LocalTime now, UtcTime date) {
  state_->links_.set_host_date(now, date);
  const UtcTime chosen =
      state_->role() == Role::kSource
          ? state_->source_date_.choose(now, date, state_->links_.peer_dates(now),
                                        state_->hellos_.dates_nearby(now))
          : date;
  state_->dates_.note_host_date(now, chosen);
  state_->control_.handle_date(now, chosen);
  for (const auto& [name, feed] : state_->feeds_) feed->node.handle_date(now, date, chosen);
  state_->lent_clocks_.handle_date(now, date);
}

void Host::handle_suspension(LocalTime now) {
  for (Node* node : feeds()) node->clock().handle_suspension(now);
  state_->lent_clocks_.handle_suspension(now);
}

std::vector<std::string> Host::troubles(LocalTime now) const {
  std::vector<std::string> all;
  for (const OpenFeed* feed : state_->ranked()) {
    const std::string name = state_->feeds_.size() > 1 ? feed->view.feed() + ": " : "";
    for (const std::string& trouble : feed->node.status(now).troubles)
      all.push_back(name + trouble);
  }
  return all;
}

void Host::advance(LocalTime now) { state_->advance(now); }

void Host::note_busy(LocalTime now, Duration busy, Duration preempted) {
  state_->processor_.note(now, {busy, preempted, state_->has_children_},
                          state_->links_.wire_bytes_sent());
}

void Host::note_turn(LocalTime now, Duration length, Duration away) {
  const LinkCounters& counters = state_->links_.counters();
  const std::uint64_t junk = counters.dropped_malformed + counters.dropped_forged +
                             counters.dropped_replayed + counters.dropped_stale;
  const std::uint64_t new_junk = junk - std::exchange(state_->junk_before_turn_, junk);
  const std::uint64_t read = counters.packets_received -
                             std::exchange(state_->read_before_turn_, counters.packets_received);
  Shedding::Turn& turn = state_->turn_;
  // No shedding cures a flood.
  turn.length = 2 * new_junk > read ? 0ns : length;
  // A frame that falls due in such a turn is too late at its end.
  turn.is_pressed |= state_->role() == Role::kEdge && length > kOutputWindow;
  state_->uplinks_.note_work(length - away);
  turn.was_stalled = 2 * away > length;
  state_->shedding_.note(now, turn);
  turn.wait = {};
}

bool Host::is_shed(std::string_view feed) const {
  const OpenFeed* open_feed = state_->find(feed);
  return open_feed != nullptr && open_feed->taker.ration.is_shed;
}

void Host::note_input(std::string_view feed, LocalTime at) {
  if (OpenFeed* open_feed = state_->find(feed)) open_feed->input_at = at;
}

LocalTime Host::next_wake() const {
  // Handshakes wait for a tick: a wake-up costs more than all their work.
  LocalTime wake = std::min(state_->next_tick_, state_->uplinks_.next_wake());
  if (state_->has_handed_over_) wake = kNever;
  if (state_->feeds_.empty()) wake = std::min(wake, state_->links_.next_wake());
  for (const State::Scheduled& entry : state_->schedule_) wake = std::min(wake, entry.wake);
  return wake;
}

Duration Host::patience() const {
  if (state_->schedule_.empty()) return 0ms;
  return std::ranges::min(state_->schedule_, {}, &State::Scheduled::patience).patience;
}

void Host::set_join(std::vector<Address> addresses) {
  state_->settings_.join = std::move(addresses);
  for (const auto& [name, feed] : state_->feeds_) feed->node.set_join(state_->contacts());
}

const std::vector<Address>& Host::join() const { return state_->settings_.join; }

void Host::restore_memory(ByteView saved) {
  state_->memory_.restore(saved);
  state_->seats_.recall();
  for (const auto& [name, feed] : state_->feeds_) state_->remind(feed->node);
}

std::optional<Bytes> Host::take_unsaved_memory() { return state_->memory_.take_unsaved(); }

void Host::note_memory_stored(std::uint64_t content) { state_->memory_.note_stored(content); }

void Host::note_stop() {
  state_->seats_.store();
  state_->memory_.note_stop(state_->feeds_);
}

void Host::restore_clocks(LocalTime now, UtcTime date, ByteView saved) {
  state_->clocks_.restore(now, date, saved);
}

Bytes Host::save_clocks(LocalTime now, UtcTime date) {
  return SavedClocks::save(now, date, feeds());
}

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

Duration Host::least_latency(const std::string& feed) const { return state_->least_latency(feed); }

Duration Host::encoder_delay(const std::string& feed) const {
  const auto listed = std::ranges::find(state_->listed_, feed, &FeedSettings::name);
  return listed != state_->listed_.end() ? listed->encoder_delay : 0s;
}

std::optional<UtcTime> Host::signed_date(LocalTime now, const std::string& feed) const {
  return state_->dates_.of(now, feed_id(feed));
}

UtcTime Host::rights_date(LocalTime now, const std::string& feed) const {
  return state_->dates_.best(now, feed_id(feed));
}

bool Host::has_right(LocalTime now, NodeId edge, const std::string& feed) const {
  return state_->control_.rights().allows(edge, feed, rights_date(now, feed));
}

std::vector<Parcel> Host::take_parcels(std::string_view feed) {
  std::vector<Parcel> taken;
  for (Parcel& parcel : std::exchange(state_->parcels_, {})) {
    (feed.empty() || parcel.feed == feed ? taken : state_->parcels_).push_back(std::move(parcel));
  }
  return taken;
}

RemoteDesk& Host::remote_desk() { return state_->remote_desk_; }

TwinNotes& Host::twin_notes() { return state_->twin_notes_; }

const AttendanceSheet& Host::check_in(LocalTime now, const OutputStates& output_states) {
  State& state = *state_;
  if (state.has_handed_over_) return state.attendance_.sheet();
  double bps = 0;
  for (const LineSettings& line : state.links_.lines()) bps += line.downlink_bps.value_or(HUGE_VAL);
  const double kbps = std::min(bps, state.settings_.downlink_bps.value_or(HUGE_VAL)) / 1e3;
  const PlanReceipt& receipt = state.control_.desk().receipt();
  state.attendance_.tick(now,
                         {.progress = progress_of(state.control_.decisions()->position()),
                          .refuses_plan = !receipt.failure.empty(),
                          .needs_restart = !receipt.for_restart.empty(),
                          .downlink_kbps = kbps < UINT32_MAX ? static_cast<std::uint32_t>(kbps) : 0,
                          .output_states = output_states},
                         state.control_.table());
  return state.attendance_.sheet();
}

std::uint64_t Host::stray_bytes() const { return state_->stray_bytes_; }

Links& Host::links() { return state_->links_; }

Control& Host::control() { return state_->control_; }

}  // namespace lockstep
