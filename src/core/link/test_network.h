#pragma once

// An in-memory network in virtual time, for tests of anything that rides on Links.

#include <algorithm>
#include <functional>
#include <map>

#include "core/base/codec.h"
#include "core/link/links.h"

namespace lockstep::test {

inline constexpr UtcTime kTestDate{std::chrono::hours(24 * 365 * 56)};

inline SecretSeed seed_of(std::string_view text) { return digest_of(bytes_of(text)); }

inline Authority test_authority() { return {"cup", seed_of("authority")}; }

/// Good for a year from `issued`.
inline Credentials test_credentials(const std::string& name, Role role,
                                    UtcTime issued = kTestDate) {
  return test_authority().admit(name, role, digest_of(encode(name, issued)), issued,
                                issued + (24h * 365));
}

struct Datagram {
  Address from;
  Address to;
  Bytes bytes;
  Duration delay{};
};

class TestNetwork;

/// A machine on a TestNetwork for as long as it exists. It has no clock error.
class TestHost {
 public:
  /// Each line after the first gets a new address.
  TestHost(TestNetwork& test_network, const Address& own_address, size_t lines = 1);
  virtual ~TestHost();
  TestHost(const TestHost&) = delete;
  TestHost& operator=(const TestHost&) = delete;

  virtual void receive(LocalTime now, LineIndex line, const Address& from,
                       MutableBytes datagram) = 0;
  /// Returns when to be called next. Also called after each arrival.
  virtual LocalTime advance(LocalTime now) = 0;

  MutableBytes post(LineIndex line, const Address& to, size_t size);

  TestNetwork& network;
  const Address address;
  /// By line.
  std::vector<Address> line_addresses{address};
};

class TestNetwork {
 public:
  explicit TestNetwork(std::uint64_t seed = 1) : random(seed) {}

  void run_for(Duration span) {
    const LocalTime end = now + span;
    for (const auto& [address, host] : hosts_) {
      if (address == host->address) wake(address);
    }
    while (!agenda_.empty() && agenda_.begin()->first <= end) {
      auto step = agenda_.extract(agenda_.begin());
      now = std::max(now, step.key());
      perform(step.mapped());
    }
    now = end;
  }

  /// Runs in steps of 1 ms until `done` holds, and says whether it did within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit) {
    for (const LocalTime end = now + limit; !done() && now < end;) run_for(1ms);
    return done();
  }

  /// Puts a datagram on the wire past `loss` and `tamper`.
  void inject(Datagram datagram) {
    const LocalTime arrival = now + datagram.delay;
    agenda_.emplace(arrival, Step{std::move(datagram), false});
  }

  Address new_address() { return Address::v4(0x0a000000U + ++addresses_given_, 7000); }

  LocalTime now{1000s};
  Random random;
  Duration one_way = 10ms;
  double loss = 0;
  /// Sees each datagram as it is sent, and may change it. False drops it.
  std::function<bool(Datagram&)> tamper;

 private:
  friend class TestHost;

  struct Step {
    Datagram datagram;
    bool is_wake = false;
  };

  void perform(Step& step) {
    Datagram& datagram = step.datagram;
    const auto host = hosts_.find(datagram.to);
    if (host == hosts_.end()) return;
    if (!step.is_wake) {
      const std::vector<Address>& lines = host->second->line_addresses;
      const auto line = std::ranges::find(lines, datagram.to) - lines.begin();
      host->second->receive(now, line, datagram.from, datagram.bytes);
    } else if (wakes_[datagram.to] > now) {
      return;
    }
    wake(host->second->address);
  }

  void wake(const Address& address) {
    const LocalTime next = hosts_.at(address)->advance(now);
    if (std::exchange(wakes_[address], next) != next || next <= now) {
      agenda_.emplace(next, Step{{.to = address}, true});
    }
    for (Datagram& datagram : std::exchange(posted_, {})) {
      if ((!tamper || tamper(datagram)) && !random.chance(loss)) inject(std::move(datagram));
    }
  }

  std::map<Address, TestHost*> hosts_;
  std::map<Address, LocalTime> wakes_;
  std::multimap<LocalTime, Step> agenda_;
  std::vector<Datagram> posted_;
  std::uint32_t addresses_given_ = 0;
};

inline TestHost::TestHost(TestNetwork& test_network, const Address& own_address, size_t lines)
    : network(test_network), address(own_address) {
  while (line_addresses.size() < lines) line_addresses.push_back(network.new_address());
  for (const Address& own : line_addresses) network.hosts_[own] = this;
}

inline TestHost::~TestHost() {
  for (const Address& own : line_addresses) network.hosts_.erase(own);
}

inline MutableBytes TestHost::post(LineIndex line, const Address& to, size_t size) {
  return network.posted_
      .emplace_back(Datagram{line_addresses.at(line), to, Bytes(size), network.one_way})
      .bytes;
}

/// A host with Links that records what it is told. Override the listener's calls to build on it.
class LinkHost : public TestHost, public DatagramSink, public LinkListener, public EventSink {
 public:
  LinkHost(TestNetwork& test_network, Credentials credentials,
           std::optional<Address> own_address = {}, Presence presence = Presence::kMember,
           const std::vector<LineSettings>& lines = {LineSettings{}})
      : TestHost(test_network, own_address ? *own_address : test_network.new_address(),
                 lines.size()),
        links(std::move(credentials), "region", digest_of(encode(test_network.random.next())),
              *this, *this, *this, presence, lines) {
    for (size_t line = 0; line < lines.size(); ++line)
      links.set_line_address(line, line_addresses[line]);
  }
  LinkHost(TestNetwork& test_network, const std::string& name, Role role = Role::kRelay)
      : LinkHost(test_network, test_credentials(name, role)) {}

  [[nodiscard]] NodeId id() const { return links.credentials().certificate.id(); }
  [[nodiscard]] size_t count_events(std::string_view name) const {
    return std::ranges::count(events, name, &Event::name);
  }

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    links.handle_datagram(now, now, line, from, datagram);
  }
  LocalTime advance(LocalTime now) override {
    for (const Address& target : dialling) links.dial(now, target, urgency);
    links.advance(now);
    return links.next_wake();
  }
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    return post(line, to, size);
  }
  void peer_up(LocalTime /*now*/, const Peer& /*peer*/) override { ++ups; }
  void peer_down(LocalTime /*now*/, NodeId /*peer*/) override { ++downs; }
  void handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/, Path path,
                      ByteView message) override {
    paths_heard.push_back(path);
    messages.emplace_back(message.begin(), message.end());
  }
  void report(Event event) override { events.push_back(std::move(event)); }

  Links links;
  /// Dialled for as long as they are listed.
  std::vector<Address> dialling;
  Urgency urgency = Urgency::kFeed;
  int ups = 0;
  int downs = 0;
  std::vector<Bytes> messages;
  std::vector<Path> paths_heard;
  std::vector<Event> events;
};

}  // namespace lockstep::test
