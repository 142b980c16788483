#pragma once

// The doctor visits servers with the node's own key, but as a visitor, so that it does not take the
// place of the node if that is running.

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "core/host/reception.h"

namespace lockstep {

/// What was learned of one relay or source, by visiting one of its addresses.
struct Visit {
  /// How many of one kind of probe were sent and answered.
  struct Tally {
    int sent = 0;
    int answered = 0;
  };
  /// Full is the feed's packet size, and largest the most that it could be set to.
  enum Kind : std::uint8_t { kSmall, kFullOut, kFullBack, kLargest, kKinds };

  Address address;
  /// Whom the feed's list of servers places there.
  std::optional<Router::Server> listed;
  /// Who answered.
  std::optional<Certificate> certificate;
  /// Of the feed in hand, which is at first the first that was asked about.
  std::optional<Description> description;
  /// How old a frame is when it gets there, if that node has a parent.
  std::optional<Duration> feed_age;
  std::array<Tally, kKinds> probes{};
  /// The fastest.
  std::optional<Duration> round_trip;
  /// The source's date less local time, if the fastest round trip was even.
  std::optional<Duration> date_offset;

  /// How many lines the node has.
  size_t lines = 1;
  std::vector<Path> working_paths;
  /// The description and the age for each feed that was asked about.
  std::map<std::string, std::pair<Description, std::optional<Duration>>> feeds;

  /// Of the feed's IP packets.
  [[nodiscard]] size_t packet_bytes() const {
    return std::clamp<size_t>(description ? description->packet_bytes : 0, kDefaultPacketBytes,
                              kMaxPacketBytes);
  }
  [[nodiscard]] bool reached() const { return certificate && description && round_trip; }
  /// Empty if nobody answered.
  [[nodiscard]] std::string name() const { return certificate ? certificate->name : ""; }
  /// Each way, taking both ways to be alike.
  [[nodiscard]] double loss() const;
  /// True when chance alone would hardly have lost every probe of this kind.
  [[nodiscard]] bool is_blocked(Kind kind) const;
};

/// Visits the join addresses, and every relay and source that they know of. It has no sockets or
/// clocks, and puts about 0.4 Mbps on each node for two seconds.
class Survey final : private LinkListener, private EventSink {
 public:
  Survey(Credentials credentials, const SecretSeed& seed, DatagramSink& network,
         const std::vector<Address>& join, LocalTime now,
         std::vector<LineSettings> lines = {LineSettings{}}, std::vector<std::string> feeds = {""});

  void handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                       MutableBytes datagram);
  /// Call it every kStep.
  void advance(LocalTime now);
  static constexpr Duration kStep = 8ms;

  [[nodiscard]] bool done() const;
  /// One for each node that answered, and one for each address where none did.
  [[nodiscard]] std::vector<Visit> visits() const;
  /// Whether a node answered at `address`.
  [[nodiscard]] bool answers(const Address& address) const;
  /// Handshakes that either side turned down, in words.
  [[nodiscard]] const std::set<std::string>& refusals() const { return refusals_; }

 private:
  struct Errand {
    Visit visit;
    LocalTime ends_at;
    std::optional<NodeId> peer;
    /// By probe number; kNever once answered.
    std::vector<LocalTime> sent_at;
    int steps = 0;
    std::uint16_t servers_read = 0;
    bool has_directory = false;
    bool done = false;
  };

  void add_errand(LocalTime now, const Address& address, std::optional<Router::Server> listed);
  void step(LocalTime now, Errand& errand);
  void send_probe(LocalTime now, Errand& errand);
  void take_directory(LocalTime now, Errand& errand, const ServerPage& page);
  static void take_probe(LocalTime arrived, Errand& errand, const TrialPacket& probe);

  void peer_up(LocalTime /*now*/, const Peer& /*peer*/) override {}
  void peer_down(LocalTime /*now*/, NodeId /*peer*/) override {}
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;
  void report(Event event) override;

  Links links_;
  /// Never empty.
  std::vector<std::string> feeds_;
  std::deque<Errand> errands_;
  std::set<std::string> refusals_;
};

}  // namespace lockstep
