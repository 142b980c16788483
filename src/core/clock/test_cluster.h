#pragma once

// Clocks on real links, with drifting oscillators, uneven paths and the least tree that can carry
// their reports. The network's own time is the truth that they are judged by.

#include <fmt/format.h>

#include <memory>

#include "core/clock/feed_clock.h"
#include "core/link/message_type.h"
#include "core/link/test_network.h"

namespace lockstep::test {

class ClockCluster;

/// A machine, whether or not a node is running on it.
struct Site {
  Credentials credentials;
  size_t region = 0;
  Address address;
  bool trusted = false;
  /// Which of its region's relays it is, or goes to.
  size_t row = 0;
  /// How far its date is from the truth, and how fast that grows.
  Duration date_error{};
  double date_drift = 0;
  /// They take effect when its node starts.
  std::vector<LineSettings> lines{LineSettings{}};

  [[nodiscard]] NodeId id() const { return credentials.certificate.id(); }
  [[nodiscard]] Role role() const { return credentials.certificate.role; }
  [[nodiscard]] std::string region_name() const { return fmt::format("region-{}", region); }
};

class ClockHost : public LinkHost, public Router {
 public:
  ClockHost(ClockCluster& home, Site& own_site);

  [[nodiscard]] LocalTime local() const {
    return network.now + offset_ + from_seconds(drift_ * to_seconds(network.now - since_));
  }
  [[nodiscard]] FeedTime feed_time() const { return clock.to_feed(local()); }
  [[nodiscard]] bool locked() const { return clock.locked(local()); }
  [[nodiscard]] ClockStatus status() const { return clock.status(local()); }
  [[nodiscard]] double drift() const { return drift_; }
  void jump(Duration by) { offset_ += by; }
  void set_drift(double drift) {
    offset_ = local() - network.now;
    since_ = network.now;
    drift_ = drift;
  }

  void receive(LocalTime /*now*/, LineIndex line, const Address& from,
               MutableBytes datagram) override {
    if (!paused) links.handle_datagram(local(), local(), line, from, datagram);
  }
  LocalTime advance(LocalTime now) override;
  void peer_up(LocalTime now, const Peer& peer) override { clock.peer_up(now, peer); }
  void peer_down(LocalTime /*now*/, NodeId /*peer*/) override {}
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;

  void send_to_source(LocalTime now, ByteView message) override {
    Bytes report(message.begin(), message.end());
    if (tamper_report) tamper_report(report);
    send_up(now, {id(), site.role(), address}, report);
  }
  void send_from_source(LocalTime now, NodeId to, ByteView message) override {
    if (to == id()) {
      clock.handle_from_source(now, message);
    } else {
      links.send(now, routes_[to], encode(kDown, to), message);
    }
  }
  [[nodiscard]] std::optional<NodeId> parent() const override { return parent_; }
  [[nodiscard]] const Certificate* leader() const override;
  [[nodiscard]] const std::vector<Server>& servers() const override;

  ClockCluster& cluster;
  Site& site;
  FeedClock clock;
  bool paused = false;
  /// The skew of a cluster leaves out those that are not.
  bool honest = true;
  // They see, and may change, this node's own messages.
  std::function<void(Bytes&)> tamper_report;
  std::function<void(Bytes&)> tamper_probe;

 private:
  static constexpr auto kUp = static_cast<std::uint8_t>(Channel::kTree);
  static constexpr std::uint8_t kDown = kUp + 1;

  void tend_tree();
  void send_up(LocalTime now, const Sender& sender, ByteView message);

  Duration offset_;
  double drift_;
  LocalTime since_;
  LocalTime next_tending_ = kLongAgo;
  std::optional<NodeId> parent_;
  std::map<NodeId, NodeId> routes_;
};

struct Layout {
  size_t regions = 3;
  size_t edges_per_region = 6;
  /// Beside `relay-R`. They are named `relay-R-N`, and each edge goes to one relay of each region.
  size_t further_relays = 0;
  /// Each path's unevenness is drawn from this much either way.
  double unevenness = 0.05;
  /// Added for every path between regions, in the same direction.
  double shared_unevenness = 0;
  double loss = 0.05;
  bool trusted_clocks = false;
  /// Every host knows the source's date, and has the same but for its `date_error`.
  bool dates_agree = true;
  /// Each machine has been up for a time drawn from up to this.
  Duration longest_uptime = 1'000'000s;
  std::uint64_t seed = 1;
};

/// Two sources in region 0, of which `source` leads; `relay-R` in every region but region 1; and
/// edges named `edge-R-N`.
class ClockCluster {
 public:
  static constexpr TimelineId kTimeline{77};

  explicit ClockCluster(const Layout& shape) : network(shape.seed), layout(shape) {
    add_site("source", Role::kSource, 0).trusted = layout.trusted_clocks;
    add_site("standby", Role::kSource, 0);
    for (size_t region = 0; region < layout.regions; ++region) {
      if (region != 1) add_site(fmt::format("relay-{}", region), Role::kRelay, region);
      for (size_t row = 1; row <= layout.further_relays; ++row)
        add_site(fmt::format("relay-{}-{}", region, row), Role::kRelay, region).row = row;
      for (size_t edge = 0; edge < layout.edges_per_region; ++edge) {
        Site& site = add_site(fmt::format("edge-{}-{}", region, edge), Role::kEdge, region);
        site.trusted = layout.trusted_clocks && edge == 0;
        site.row = edge % (1 + layout.further_relays);
      }
    }
    network.loss = layout.loss;
    network.tamper = [this](Datagram& datagram) { return carry(datagram); };
    for (const auto& [name, site] : sites) start(name);
    host("source").clock.found(host("source").local(), kTimeline, FeedTime{100h});
    lead("source");
  }

  ClockHost& host(const std::string& name) { return *hosts.at(name); }
  [[nodiscard]] const Site& site_at(const Address& address) const {
    return *by_address_.at(address).first;
  }
  void start(const std::string& name) {
    hosts[name] = std::make_unique<ClockHost>(*this, sites.at(name));
    const std::vector<Address>& addresses = host(name).line_addresses;
    for (size_t line = 0; line < addresses.size(); ++line)
      by_address_[addresses[line]] = {&sites.at(name), line};
  }
  void kill(const std::string& name) { hosts.erase(name); }
  void lead(const std::string& name) {
    leader = &sites.at(name);
    host(name).clock.set_leading(host(name).local(), true);
  }

  [[nodiscard]] bool all_locked() const {
    return std::ranges::all_of(hosts, [](const auto& entry) { return entry.second->locked(); });
  }
  /// Between the locked edges.
  [[nodiscard]] Duration skew() const {
    std::vector<FeedTime> readings;
    for (const auto& [name, one] : hosts) {
      if (one->site.role() == Role::kEdge && one->honest && one->locked())
        readings.push_back(one->feed_time());
    }
    return readings.empty() ? 0ns : std::ranges::max(readings) - std::ranges::min(readings);
  }
  /// Runs for `span`, and returns the worst skew in ms.
  double run(Duration span) {
    Duration worst{};
    for (const LocalTime end = network.now + span; network.now < end;) {
      network.run_for(std::min<Duration>(50ms, end - network.now));
      worst = std::max(worst, skew());
    }
    return to_ms(worst);
  }

  [[nodiscard]] Duration least_delay(const Site& from, const Site& to) const {
    const bool ascending = from.address < to.address;
    Random draw(layout.seed + static_cast<std::uint64_t>(from.id()) +
                static_cast<std::uint64_t>(to.id()));
    const double apart =
        std::abs(static_cast<double>(from.region) - static_cast<double>(to.region));
    const double round_trip_ms = (75 * apart) + draw.between(15, 65);
    const double uneven = draw.between(-layout.unevenness, layout.unevenness) +
                          (apart > 0 ? layout.shared_unevenness : 0);
    const bool forward = from.region == to.region ? ascending : from.region < to.region;
    return from_ms(round_trip_ms * (1 + (forward ? uneven : -uneven)) / 2);
  }

  TestNetwork network;
  Layout layout;
  std::map<std::string, Site> sites;
  std::vector<Router::Server> servers;
  const Site* leader = nullptr;
  /// The operator vouches for any clock that calls itself trusted.
  std::shared_ptr<Membership> membership = std::make_shared<Membership>();
  /// The extra delay from one site to another, or nothing if the packet is lost.
  std::function<std::optional<Duration>(const Site&, const Site&)> fault;
  /// The same for one line of a site, on the way out or in.
  std::function<std::optional<Duration>(const Site&, size_t line, bool is_outward)> line_fault;
  std::map<std::string, std::unique_ptr<ClockHost>> hosts;

 private:
  Site& add_site(const std::string& name, Role role, size_t region) {
    Site& site = sites[name] = {test_credentials(name, role), region, network.new_address()};
    by_address_[site.address] = {&site, 0};
    if (role != Role::kEdge) servers.push_back({site.id(), role, site.region_name(), site.address});
    return site;
  }

  bool carry(Datagram& datagram) {
    const auto [from, from_line] = by_address_.at(datagram.from);
    const auto [to, to_line] = by_address_.at(datagram.to);
    const auto extra = fault ? fault(*from, *to) : 0ns;
    const auto out = line_fault ? line_fault(*from, from_line, true) : 0ns;
    const auto in = line_fault ? line_fault(*to, to_line, false) : 0ns;
    if (!extra || !out || !in) return false;
    datagram.delay =
        least_delay(*from, *to) + *extra + *out + *in + from_ms(network.random.exponential(2));
    return true;
  }

  std::map<Address, std::pair<const Site*, size_t>> by_address_;
};

inline ClockHost::ClockHost(ClockCluster& home, Site& own_site)
    : LinkHost(home.network, own_site.credentials, own_site.address, Presence::kMember,
               own_site.lines),
      cluster(home),
      site(own_site),
      clock({site.region_name(), site.trusted}, network.random.next(), links, *this, *this),
      offset_(from_seconds(network.random.between(-900, to_seconds(home.layout.longest_uptime)))),
      drift_(network.random.between(-50e-6, 50e-6)),
      since_(network.now) {
  cluster.membership->trusted_clocks[site.id()] = site.region_name();
  clock.set_membership(cluster.membership);
}

inline LocalTime ClockHost::advance(LocalTime now) {
  if (paused) return now + 10ms;
  if (now >= next_tending_) {
    next_tending_ = now + 100ms;
    site.date_error += from_seconds(site.date_drift / 10);
    clock.handle_date(local(), kTestDate + now.time_since_epoch() + site.date_error);
    if (const auto source = cluster.hosts.find("source");
        cluster.layout.dates_agree && source != cluster.hosts.end() && source->second->locked()) {
      clock.handle_utc_offset((kTestDate + now.time_since_epoch()).time_since_epoch() -
                              source->second->feed_time().time_since_epoch());
    }
    tend_tree();
  }
  clock.advance(local());
  links.advance(local());
  const Duration wait = std::min(clock.next_wake(), links.next_wake()) - local();
  return std::min(next_tending_, now + std::max<Duration>(wait, 0ns) + 10us);
}

inline void ClockHost::tend_tree() {
  parent_.reset();
  if (cluster.leader == &site) return;
  Duration nearest = kForever;
  for (const Server& server : cluster.servers) {
    const bool candidate =
        site.role() == Role::kEdge
            ? server.role == Role::kRelay && cluster.site_at(server.address).row == site.row
            : server.id == cluster.leader->id();
    if (candidate) links.dial(local(), server.address, Urgency::kFeed);
    const Peer* peer = links.find(server.id);
    if (peer == nullptr) continue;
    clock.follow(local(), ClockCluster::kTimeline);
    const Duration delay = cluster.least_delay(site, cluster.sites.at(peer->name()));
    if (candidate && clock.has_mapping() && local() - peer->last_heard < 2s && delay < nearest) {
      nearest = delay;
      parent_ = server.id;
    }
  }
}

inline void ClockHost::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                      ByteView message) {
  Reader reader(message);
  const auto type = reader.take<std::uint8_t>();
  if (type == kUp) {
    const auto sender = reader.take<Sender>();
    routes_[sender.id] = from.id;
    send_up(now, sender, reader.rest());
  } else if (type == kDown) {
    const auto to = reader.take<NodeId>();
    send_from_source(now, to, reader.rest());
  } else {
    Bytes probe(message.begin(), message.end());
    const auto sender = cluster.hosts.find(from.name());
    if (sender != cluster.hosts.end() && sender->second->tamper_probe) {
      sender->second->tamper_probe(probe);
    }
    clock.handle_message(now, arrived, from, path, probe);
  }
}

inline void ClockHost::send_up(LocalTime now, const Sender& sender, ByteView message) {
  if (cluster.leader == &site) {
    clock.handle_from_node(now, sender, message);
  } else if (parent_) {
    links.send(now, *parent_, encode(kUp, sender), message);
  }
}

inline const Certificate* ClockHost::leader() const {
  return &cluster.leader->credentials.certificate;
}
inline const std::vector<Router::Server>& ClockHost::servers() const { return cluster.servers; }

}  // namespace lockstep::test
