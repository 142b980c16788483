#include "os/io/rist_link.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <functional>
#include <map>
#include <utility>

#include "os/io/multicast.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep::io {
namespace {

/// A second and a half at the highest rate. librist's 1,024 overflow in one keyframe.
constexpr std::uint32_t kQueuedPackets = 32'768;
/// librist's own limit on feed and repair together is 100 Mbps.
constexpr std::uint32_t kMostKbps = 400'000;

template <size_t kSize>
void copy_text(const std::string& text, char (&field)[kSize]) {  // NOLINT(*-avoid-c-arrays)
  field[text.copy(field, kSize - 1)] = '\0';
}

rist_peer_config peer_config(const StreamUrl& url, const Address& address) {
  rist_peer_config config{};
  rist_peer_config_defaults_set(&config);
  copy_text(fmt::format("rist://{}{}", url.listener ? "@" : "", address.to_string()),
            config.address);
  config.initiate_conn = url.listener ? 0 : 1;
  config.recovery_length_min = config.recovery_length_max = url.latency / 1ms;
  config.recovery_maxbitrate = url.rist_kbps.value_or(kMostKbps);
  copy_text(url.interface, config.miface);
  copy_text(url.stream_id, config.cname);
  copy_text(url.passphrase, config.secret);
  if (!url.passphrase.empty()) config.key_size = 8 * url.key_bytes.value_or(16);
  return config;
}

/// The descriptors of this process's blocking UDP sockets, by inode.
std::map<ino_t, int> blocking_udp_sockets() {
  std::map<ino_t, int> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int protocol = 0;
    socklen_t size = sizeof protocol;
    getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
    struct stat about{};
    if (protocol == IPPROTO_UDP && (fcntl(descriptor, F_GETFL) & O_NONBLOCK) == 0 &&
        fstat(descriptor, &about) == 0) {
      found[about.st_ino] = descriptor;
    }
  }
  return found;
}

/// librist does not hand out its socket, so this finds the one that `open` adds to the process.
/// Our own do not block.
int socket_opened_by(const std::function<void()>& open) {
  const std::map<ino_t, int> before = blocking_udp_sockets();
  open();
  std::map<ino_t, int> added = blocking_udp_sockets();
  std::erase_if(added, [&before](const auto& socket) { return before.contains(socket.first); });
  if (added.size() != 1) throw std::runtime_error("cannot tell which socket is librist's");
  return added.begin()->second;
}

/// librist 0.2.7 takes a feed that is not encrypted although it has a secret, so the kernel must
/// drop what lacks the key bit in its GRE header.
void refuse_clear_packets(int socket) {
  constexpr std::uint32_t kUdpHeaderBytes = 8;
  constexpr std::uint32_t kKeyBit = 0x20;
  std::array<sock_filter, 4> steps{{{BPF_LD | BPF_B | BPF_ABS, 0, 0, kUdpHeaderBytes},
                                    {BPF_JMP | BPF_JSET | BPF_K, 0, 1, kKeyBit},
                                    {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
                                    {BPF_RET | BPF_K, 0, 0, 0}}};
  const sock_fprog program{steps.size(), steps.data()};
  checked(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
          "cannot keep out senders without the secret");
  // What came before the filter.
  while (recv(socket, nullptr, 0, MSG_DONTWAIT) >= 0) {
  }
}

std::uint32_t packets_dropped(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
  return counts[SK_MEMINFO_DROPS];
}

}  // namespace

RistLink::RistLink(const StreamUrl& url, Role role)
    : logging_{
          .log_level = RIST_LOG_ERROR, .log_cb = note_log, .log_cb_arg = this, .log_socket = -1} {
  // What has no context, such as a failed bind, would otherwise break up our log.
  static rist_logging_settings silence{.log_level = RIST_LOG_DISABLE, .log_socket = -1};
  [[maybe_unused]] static const int kSilenced = rist_logging_set_global(&silence);

  const Address address = resolve_host(url.host, url.port);
  description_ = (url.listener ? "listening on " : "calling ") + address.to_string();
  const rist_profile profile = url.rist_simple ? RIST_PROFILE_SIMPLE : RIST_PROFILE_MAIN;
  rist_ctx* context = nullptr;
  check(role == Role::kReceiver ? rist_receiver_create(&context, profile, &logging_)
                                : rist_sender_create(&context, profile, 0, &logging_),
        "cannot start librist");
  context_.reset(context);
  if (role == Role::kReceiver) {
    check(rist_receiver_set_output_fifo_size(context, kQueuedPackets), "cannot start librist");
  }
  check(rist_connection_status_callback_set(context, note_connection, this),
        "cannot start librist");

  // librist leaks a little each time that it cannot bind, and this is tried again every second.
  if (url.listener) {
    const UdpSocket trial(address);
    // A child process that is just starting keeps a copy of it for a moment after we close ours.
    const int yes = 1;
    checked(setsockopt(trial.descriptor(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes),
            "cannot listen on " + address.to_string());
  }
  const rist_peer_config config = peer_config(url, address);
  const auto add_peer = [&] {
    rist_peer* peer = nullptr;
    check(rist_peer_create(context, &peer, &config),
          (url.listener ? "cannot listen on " : "cannot call ") + address.to_string());
  };
  static std::mutex one_at_a_time;
  if (const std::lock_guard lock(one_at_a_time); url.passphrase.empty()) {
    add_peer();
  } else {
    guarded_socket_ = socket_opened_by(add_peer);
    refuse_clear_packets(*guarded_socket_);
  }
  check(rist_start(context), "cannot start librist");
}

void RistLink::check(int result, std::string_view what) {
  if (result == 0) return;
  const std::lock_guard lock(mutex_);
  throw std::runtime_error(fmt::format("{}: {}", what, complaint_));
}

int RistLink::note_log(void* link, rist_log_level /*level*/, const char* message) {
  // Each line is "TIME|ID|[LEVEL] TEXT\n".
  std::string_view text = message;
  if (const size_t start = text.find("] "); start != std::string_view::npos) {
    text.remove_prefix(start + 2);
  }
  auto& self = *static_cast<RistLink*>(link);
  const std::lock_guard lock(self.mutex_);
  if (self.complaint_.empty()) self.complaint_ = text.substr(0, text.find('\n'));
  return 0;
}

void RistLink::note_connection(void* link, rist_peer* peer, rist_connection_status status) {
  auto& self = *static_cast<RistLink*>(link);
  const std::lock_guard lock(self.mutex_);
  std::erase(self.peers_, peer);
  if (status == RIST_CONNECTION_ESTABLISHED || status == RIST_CLIENT_CONNECTED) {
    self.peers_.push_back(peer);
  }
}

bool RistLink::connected() const {
  const std::lock_guard lock(mutex_);
  return !peers_.empty();
}

void RistLink::pass_on_complaints(Worker& worker) {
  std::unique_lock lock(mutex_);
  const std::string complaint = std::exchange(complaint_, {});
  lock.unlock();
  const std::string_view hint = connected() ? "" : " Do both ends have one profile and one secret?";
  if (!complaint.empty()) worker.warn(fmt::format("librist says: {}{}", complaint, hint));
  if (!guarded_socket_ || connected()) return;
  const std::uint32_t dropped = packets_dropped(*guarded_socket_);
  if (std::exchange(dropped_, dropped) != dropped) worker.warn("refused a peer that has no secret");
}

}  // namespace lockstep::io
