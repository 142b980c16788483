#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "lab/deploy/work_folder.h"
#include "lab/intruders/cluster.h"
#include "lab/real/child_process.h"
#include "lab/real/loopback.h"
#include "os/net/udp_sender.h"

namespace lockstep::test {

/// `lockstep` processes on loopback, with keys from the real commands, and beside them nodes and
/// taps in this process. The names are fixed: source; the relays north, south and west; and the
/// edges oslo, rome and pest. The encoder runs only during this class's calls.
class ProcessCluster {
 public:
  ProcessCluster();

  /// A network namespace, and a link to it that carries only the encoder's and decoders' packets.
  struct Host {
    std::string name;
    /// The two ends of that link.
    Address near;
    Address far;
  };
  /// Takes a node off loopback. `settings` are the lines of its file that bear on the network.
  void move_to(const std::string& name, const Host& host, const std::string& settings);

  void start(const std::string& name);
  /// As in a crash.
  void stop(const std::string& name) { sites_.at(name).process.reset(); }
  VirtualNode& start_in_memory(const std::string& name);
  /// One of the two is in memory, and they have not met.
  Tap& tap(const std::string& upper, const std::string& lower);

  /// Runs `lockstep ARGUMENTS` in the cluster's folder, and returns all that it printed. Throws if
  /// it does not end with `exit_code`.
  std::string command(const std::string& arguments, std::optional<int> exit_code = 0);
  /// What `lockstep doctor` says on the node's host, when started by way of `launcher`.
  std::string doctor(const std::string& name, const std::string& launcher = "");
  void run_for(Duration span);
  /// Runs for a generous time, and says whether `done` came true.
  bool eventually(const std::function<bool()>& done);
  /// Sends junk, some of it shaped like each kind of packet. Returns how many were sent.
  std::uint64_t flood(const std::string& name, int per_second, Duration span);

  /// Sees each datagram from this process to a real node.
  std::function<void(Datagram&)> on_wire;
  void put_on_wire(const Datagram& datagram);

  [[nodiscard]] std::filesystem::path path(const std::string& file) const {
    return folder_.path() / file;
  }
  [[nodiscard]] Address address_of(const std::string& name) const {
    return sites_.at(name).address;
  }
  [[nodiscard]] size_t bytes_encoded() const { return encoded_.size(); }
  [[nodiscard]] size_t bytes_played(const std::string& edge) const {
    return sites_.at(edge).played;
  }
  /// Whether the edge has output only the encoder's bytes, in their order.
  [[nodiscard]] bool is_genuine(const std::string& edge) const { return sites_.at(edge).genuine; }
  /// Each runs until that is so, and says whether it came to be.
  bool plays(const std::string& edge);
  bool logs(const std::string& name, const std::string& text);
  /// The main supplier that it last logged, if any.
  [[nodiscard]] std::string parent(const std::string& name) const;
  [[nodiscard]] std::string whole_log(const std::string& name) const;
  /// Since it was last cleared.
  [[nodiscard]] std::string log(const std::string& name) const;
  void clear_log(const std::string& name);
  [[nodiscard]] std::vector<nlohmann::json> events(const std::string& name,
                                                   std::string_view event) const;
  /// The lines of its log that tell of missed frames.
  [[nodiscard]] std::vector<std::string> gaps(const std::string& edge) const;

 private:
  struct Site {
    Role role = Role::kEdge;
    Address address;
    std::optional<lab::ChildProcess> process;
    /// An edge's decoder.
    std::optional<UdpSocket> decoder;
    size_t played = 0;
    /// Where in the encoder's bytes its output has got to.
    size_t position = 0;
    bool genuine = true;
    size_t cleared_log_bytes = 0;
    /// What to put before a command, to run it on the node's host.
    std::string launcher;
    std::optional<UdpSocket> port_in_memory;
  };

  void add_site(const std::string& name, Role role);
  [[nodiscard]] std::vector<Address> join_list(const std::string& name) const;
  /// `feed` is a source's input or an edge's decoder.
  void write_file(const std::string& name, const std::string& settings, const Address& feed);
  [[nodiscard]] lab::Command shell(const std::string& launcher, const std::string& arguments) const;
  std::string run(lab::Command command, std::optional<int> exit_code);
  void take_output(Site& edge, ByteView bytes);
  bool route(Datagram& datagram);
  void take_turn();

  lab::WorkFolder folder_;
  Bytes encoded_;
  lab::Loopback loopback_;
  std::map<std::string, Site> sites_;
  Address input_;
  std::optional<UdpSocket> encoder_port_;
  ts::TestStream encoder_{{.picture_bytes = 3000, .keyframe_bytes = 12'000}};
  LocalTime started_;
  TestNetwork network_;
  std::deque<VirtualNode> nodes_;
  std::deque<Tap> taps_;
};

}  // namespace lockstep::test
