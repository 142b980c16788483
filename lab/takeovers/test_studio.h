#pragma once

// Whole nodes in virtual time, whose sources have legs and a slate as the program's do. There are
// two sides, each with a source, a relay and an edge.

#include <fmt/format.h>

#include "core/input/legs.h"
#include "core/input/slate.h"
#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test::studio {

inline constexpr Duration kPictureTime = 40ms;

/// Names a picture whatever its time stamps.
inline std::string name_of(ByteView frame) {
  const std::string picture = ts::picture_of(frame);
  return picture.substr(picture.size() - std::min<size_t>(picture.size(), 16));
}

struct Encoder {
  Encoder(LocalTime its_start, const ts::TestStreamShape& shape)
      : start(its_start), stream(shape) {}

  [[nodiscard]] LocalTime time_of(size_t picture) const { return start + (picture * kPictureTime); }
  /// Empty if the encoder was at rest. It must be asked for each in time.
  const Bytes& frame(size_t picture) {
    while (made.size() <= picture) {
      const Bytes next = stream.next_frame();
      places[name_of(next)] = made.size();
      Bytes& sent = made.emplace_back();
      ts::for_each_packet(next, [&](const ts::Packet& packet) {
        if (!is_resting && (has_video || packet.pid() != stream.shape.video_pid))
          Writer(sent).raw(packet.bytes());
      });
    }
    return made[picture];
  }

  LocalTime start;
  ts::TestStream stream;
  bool is_resting = false;
  bool has_video = true;
  std::deque<Bytes> made;
  std::map<std::string, size_t> places;
};

/// From the encoder to one source.
struct Way {
  Encoder* encoder = nullptr;
  /// Of each leg.
  std::vector<Duration> lags;
  bool is_cut = false;
};

class StudioHost final : public TestNode {
 public:
  struct Shown {
    LocalTime at;
    FramePtr frame;
  };

  StudioHost(TestNetwork& test_network, const Address& own_address, lab::VirtualHost::Setup setup)
      : TestNode(test_network, own_address, std::move(setup)) {}

  void connect(const Way& way) {
    way_ = &way;
    for (const Duration lag : way.lags) {
      const auto next =
          std::max<std::int64_t>((network.now - lag - way.encoder->start) / kPictureTime + 1, 0);
      ports_.push_back(
          {.leg = legs_.open("leg", {}), .lag = lag, .next = static_cast<size_t>(next)});
    }
    list_legs();
  }
  /// As a reload does that changes an option of the first leg.
  void reopen_leg() {
    legs_.close(ports_[0].leg);
    ports_[0].leg = legs_.open("leg", {.replaces_closed = true});
    ports_[0].join = io::Join::kNewSender;
    list_legs();
  }

  std::vector<Shown> shown;

 private:
  struct Port {
    io::Legs::Id leg = 0;
    Duration lag{};
    size_t next = 0;
    io::Join join = io::Join::kNewSender;
  };

  void list_legs() {
    std::vector<io::Legs::Id> ids(ports_.size());
    std::ranges::transform(ports_, ids.begin(), &Port::leg);
    legs_.list(network.now, ids);
  }

  LocalTime read_input(LocalTime now) override {
    if (way_ == nullptr) return kNever;
    LocalTime next = now + 10ms;
    for (Port& port : ports_) {
      const auto arrival = [&] { return way_->encoder->time_of(port.next) + port.lag; };
      for (; arrival() <= now; ++port.next) {
        const Bytes& frame = way_->encoder->frame(port.next);
        if (frame.empty() || way_->is_cut) {
          port.join = io::Join::kNewSender;
          continue;
        }
        legs_.add(now, port.leg,
                  {.arrived = arrival(),
                   .bytes = frame,
                   .join = std::exchange(port.join, io::Join::kFollows),
                   .under_way = true});
      }
      next = std::min(next, arrival());
    }
    legs_.set_slack(node.feed()->input_slack());
    legs_.advance(now, node.feed()->input());
    return std::min(next, std::max(legs_.next_wake(), now + 1ms));
  }

  void play(const std::string& /*feed*/, const FramePtr& frame) override {
    shown.push_back({network.now, frame});
  }

  const Way* way_ = nullptr;
  io::Legs legs_{{}, *this};
  std::vector<Port> ports_;
};

class Studio {
 public:
  static constexpr size_t kFirstRelay = 2;
  static constexpr size_t kFirstEdge = 4;
  static constexpr size_t kHosts = 6;

  Studio(std::uint64_t seed, const ts::TestStreamShape& match)
      : network(seed), encoder(network.now, match) {
    for (Address& address : addresses_) address = network.new_address();
    for (Way& way : ways) way.encoder = &encoder;
    network.tamper = [this](const Datagram& datagram) {
      const auto is_parted = [this](const Address& address) {
        return parted.contains(std::ranges::find(addresses_, address) - addresses_.begin());
      };
      return is_parted(datagram.from) == is_parted(datagram.to);
    };
  }

  /// With an empty disk.
  void start(size_t place) {
    const Role role = std::array{Role::kSource, Role::kRelay, Role::kEdge}.at(place / 2);
    std::vector<Address> servers(addresses_.begin(), addresses_.begin() + kFirstEdge);
    std::erase(servers, addresses_[place]);
    hosts[place] = std::make_unique<StudioHost>(
        network, addresses_[place],
        lab::VirtualHost::Setup{
            .settings = {.region = "here", .join = std::move(servers)},
            .credentials = test_credentials(fmt::format("host-{}", place), role),
            .seed = digest_of(encode(network.random.next())),
            .feeds = {{.standby = place == 1}}});
    if (role != Role::kSource) return;
    hosts[place]->connect(ways[place]);
    hosts[place]->node.feed()->set_slate(clip);
  }

  void run_for(Duration span) {
    network.run_for(span);
    encoder.frame((network.now - encoder.start) / kPictureTime);
  }

  /// The source that the first edge follows.
  [[nodiscard]] size_t leader() const {
    const SignedEpoch* epoch = hosts[kFirstEdge]->node.feed()->signed_epoch();
    return epoch != nullptr && epoch->epoch_start.body.source.name == "host-1" ? 1 : 0;
  }

  TestNetwork network;
  Encoder encoder;
  std::array<Way, 2> ways;
  std::shared_ptr<const io::SlateClip> clip;
  /// These hear only each other.
  std::set<size_t> parted;
  /// Sources, relays and edges. The even ones are one side. Null for one that is not running.
  std::array<std::unique_ptr<StudioHost>, kHosts> hosts;

 private:
  std::array<Address, kHosts> addresses_;
};

}  // namespace lockstep::test::studio
