#include "lab/intruders/process_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <future>

#include "app/keys/key_file.h"
#include "core/link/wire.h"
#include "lab/real/logged_gaps.h"
#include "os/net/os_clock.h"
#include "os/net/test_helpers.h"

namespace lockstep::test {
namespace {

constexpr const char* kProgram = LOCKSTEP_PROGRAM;

FileDescriptor open_for_appending(const std::filesystem::path& file) {
  return FileDescriptor(
      checked(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), file.string()));
}

void send_from(const UdpSocket& socket, const Address& to, ByteView bytes) {
  const SocketAddress name(to, socket.family());
  sendto(socket.descriptor(), bytes.data(), bytes.size(), 0, name.get(), name.size());
}

void receive_all(const UdpSocket& socket,
                 const std::function<void(const Address&, ByteView)>& take) {
  static std::array<std::uint8_t, 65536> buffer;
  for (;;) {
    SocketAddress from;
    socklen_t from_size = sizeof from;
    const ssize_t size =
        recvfrom(socket.descriptor(), buffer.data(), buffer.size(), 0, from.get(), &from_size);
    if (size < 0) return;
    take(from.address(), ByteView(buffer).first(size));
  }
}

Bytes junk_packet(Random& random) {
  Bytes junk(random.chance(0.5) ? wire::kInitiationBytes : 1 + random.below(1400));
  for (std::uint8_t& byte : junk) byte = random.next();
  if (random.chance(0.5)) junk[0] = 0xc0 + random.below(13);
  if (junk.size() == wire::kInitiationBytes && random.chance(0.5)) {
    const wire::Header header(wire::PacketType::kInitiation, random.below(wire::kIndexMask));
    std::ranges::copy(encode(header, wire::Preamble{}, std::string("cup")), junk.begin());
  }
  return junk;
}

std::vector<nlohmann::json> events_in(const std::string& log, std::string_view event) {
  std::vector<nlohmann::json> found;
  std::istringstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    nlohmann::json parsed = nlohmann::json::parse(line, nullptr, false);
    if (parsed.is_object() && parsed["event"] == event) found.push_back(std::move(parsed));
  }
  return found;
}

}  // namespace

ProcessCluster::ProcessCluster()
    : input_(loopback_.next_host()),
      encoder_port_(std::in_place, loopback_.next_host()),
      started_(local_now()) {
  network_.now = started_;
  network_.one_way = {};
  network_.tamper = [this](Datagram& datagram) { return route(datagram); };
  command("keys new cup");
  add_site("source", Role::kSource);
  for (const char* name : {"north", "south"}) add_site(name, Role::kRelay);
  for (const char* name : {"oslo", "rome", "pest"}) add_site(name, Role::kEdge);
}

std::vector<Address> ProcessCluster::join_list(const std::string& name) const {
  const Role role = sites_.at(name).role;
  if (role == Role::kSource) return {};
  return {address_of(role == Role::kRelay ? "source" : "north")};
}

void ProcessCluster::add_site(const std::string& name, Role role) {
  command(fmt::format("keys admit cup.admitting-key {} {}", to_string(role), name));
  Site& site = sites_[name];
  site.role = role;
  site.address = loopback_.next_host();
  std::string settings = fmt::format("listen = '{}'\n", site.address.to_string());
  for (const Address& first : join_list(name)) settings += "join = '" + first.to_string() + "'\n";
  write_file(name, settings, role == Role::kEdge ? loopback_.next_host() : input_);
}

void ProcessCluster::write_file(const std::string& name, const std::string& settings,
                                const Address& feed) {
  Site& site = sites_.at(name);
  std::ofstream file(path(name + ".toml"));
  file << fmt::format("key = '{}.key'\nregion = 'region'\n", name);
  if (site.role == Role::kSource) file << "input = 'udp://" << feed.to_string() << "'\n";
  if (site.role == Role::kEdge) {
    file << "outputs = ['udp://" << site.decoder.emplace(feed).address().to_string() << "']\n";
  }
  file << settings << '\n';
}

void ProcessCluster::move_to(const std::string& name, const Host& host,
                             const std::string& settings) {
  Site& site = sites_.at(name);
  site.launcher = "ip netns exec " + host.name;
  if (site.role == Role::kSource) {
    input_ = {host.far.ip, 5000};
    encoder_port_.emplace(host.near);
  }
  write_file(name, settings, site.role == Role::kEdge ? host.near : input_);
}

lab::Command ProcessCluster::shell(const std::string& launcher,
                                   const std::string& arguments) const {
  return {.words = {"sh", "-c", fmt::format(R"(cd "$1" && exec {} "$0" {})", launcher, arguments),
                    kProgram, folder_.path()}};
}

void ProcessCluster::start(const std::string& name) {
  Site& site = sites_.at(name);
  const FileDescriptor log_file = open_for_appending(path(name + ".log"));
  lab::Command node = shell(site.launcher, "run " + name + ".toml");
  node.errors = log_file.get();
  site.process.emplace(node);
}

VirtualNode& ProcessCluster::start_in_memory(const std::string& name) {
  // A set's first command waits for every server that is admitted.
  if (!sites_.contains(name)) add_site(name, Role::kRelay);
  Site& site = sites_.at(name);
  site.port_in_memory.emplace(site.address);
  return nodes_.emplace_back(network_, site.address, load_credentials(path(name + ".key")),
                             NodeSettings{.region = "region", .join = join_list(name)});
}

Tap& ProcessCluster::tap(const std::string& upper, const std::string& lower) {
  const auto end = [this](const std::string& name) {
    return Tap::End{load_credentials(path(name + ".key")), address_of(name)};
  };
  return taps_.emplace_back(network_, end(upper), end(lower));
}

std::string ProcessCluster::command(const std::string& arguments, std::optional<int> exit_code) {
  return run(shell("", arguments), exit_code);
}

std::string ProcessCluster::doctor(const std::string& name, const std::string& launcher) {
  return run(shell(sites_.at(name).launcher + " " + launcher, "doctor " + name + ".toml"),
             std::nullopt);
}

std::string ProcessCluster::run(lab::Command command, std::optional<int> exit_code) {
  std::filesystem::remove(path("printed"));
  const FileDescriptor printed = open_for_appending(path("printed"));
  command.output = command.errors = printed.get();
  lab::ChildProcess child(command);
  const bool ended = eventually([&] { return child.exit_code().has_value(); });
  std::string text = text_in(path("printed"));
  if (!ended || (exit_code && child.exit_code() != exit_code)) {
    throw std::runtime_error(fmt::format("`{}` went wrong: {}", command.words[2], text));
  }
  return text;
}

void ProcessCluster::run_for(Duration span) {
  for (const LocalTime end = local_now() + span; local_now() < end;) {
    take_turn();
    sleep_until(local_now() + 1ms);
  }
}

bool ProcessCluster::eventually(const std::function<bool()>& done) {
  for (const LocalTime end = local_now() + 30s; local_now() < end; run_for(10ms)) {
    if (done()) return true;
  }
  return false;
}

bool ProcessCluster::plays(const std::string& edge) {
  const size_t before = bytes_played(edge);
  return eventually([&] { return bytes_played(edge) > before + 100'000; });
}

bool ProcessCluster::logs(const std::string& name, const std::string& text) {
  return eventually([&] { return log(name).find(text) != std::string::npos; });
}

std::uint64_t ProcessCluster::flood(const std::string& name, int per_second, Duration span) {
  const UdpSocket socket(loopback_.next_host());
  auto flooding = std::async(std::launch::async, [&, target = address_of(name)] {
    Random random(1);
    std::vector<Bytes> junk(10'000);
    std::ranges::generate(junk, [&] { return junk_packet(random); });
    std::uint64_t sent = 0;
    for (const LocalTime start = local_now(); local_now() < start + span; ++sent) {
      if (sent % 100 == 0) sleep_until(start + (Duration{1s} * std::int64_t(sent) / per_second));
      send_from(socket, target, junk[sent % junk.size()]);
    }
    return sent;
  });
  while (flooding.wait_for(0s) != std::future_status::ready) run_for(10ms);
  return flooding.get();
}

bool ProcessCluster::route(Datagram& datagram) {
  for (const Tap& one : taps_) one.reroute(datagram);
  const bool is_to_process = std::ranges::any_of(sites_, [&](const auto& entry) {
    return entry.second.address == datagram.to && !entry.second.port_in_memory;
  });
  if (!is_to_process) return true;
  if (on_wire) on_wire(datagram);
  put_on_wire(datagram);
  return false;
}

void ProcessCluster::put_on_wire(const Datagram& datagram) {
  for (const auto& [name, site] : sites_) {
    if (site.port_in_memory && site.address == datagram.from) {
      send_from(*site.port_in_memory, datagram.to, datagram.bytes);
    }
  }
}

void ProcessCluster::take_output(Site& edge, ByteView bytes) {
  edge.played += bytes.size();
  const ByteView rest = ByteView(encoded_).subspan(edge.position);
  const auto found = std::ranges::search(rest, bytes);
  edge.genuine = edge.genuine && !found.empty();
  if (!found.empty()) edge.position += found.end() - rest.begin();
}

void ProcessCluster::take_turn() {
  constexpr size_t kDatagramBytes = 1316;
  const LocalTime now = local_now();
  while (now >= started_ + encoder_.time()) {
    const Bytes frame = encoder_.next_frame();
    encoded_.insert(encoded_.end(), frame.begin(), frame.end());
    for (size_t at = 0; at < frame.size(); at += kDatagramBytes) {
      send_from(*encoder_port_, input_,
                ByteView(frame).subspan(at, std::min(kDatagramBytes, frame.size() - at)));
    }
  }
  network_.run_for(now - network_.now);
  for (auto& entry : sites_) {
    Site& site = entry.second;
    if (site.decoder) {
      receive_all(*site.decoder, [&](auto /*from*/, ByteView bytes) { take_output(site, bytes); });
    }
    if (!site.port_in_memory) continue;
    receive_all(*site.port_in_memory, [&](const Address& from, ByteView bytes) {
      Datagram datagram{from, site.address, {bytes.begin(), bytes.end()}};
      if (route(datagram)) network_.inject(std::move(datagram));
    });
  }
  network_.run_for(0s);
}

std::string ProcessCluster::parent(const std::string& name) const {
  const std::vector<nlohmann::json> moves = events_in(whole_log(name), "parent");
  return moves.empty() ? "" : moves.back()["name"].get<std::string>();
}

std::string ProcessCluster::whole_log(const std::string& name) const {
  return text_in(path(name + ".log"));
}

std::string ProcessCluster::log(const std::string& name) const {
  return whole_log(name).substr(sites_.at(name).cleared_log_bytes);
}

void ProcessCluster::clear_log(const std::string& name) {
  sites_.at(name).cleared_log_bytes = whole_log(name).size();
}

std::vector<nlohmann::json> ProcessCluster::events(const std::string& name,
                                                   std::string_view event) const {
  return events_in(log(name), event);
}

std::vector<std::string> ProcessCluster::gaps(const std::string& edge) const {
  return lab::logged_gaps(log(edge));
}

}  // namespace lockstep::test
