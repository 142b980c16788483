#include "core/base/frame.h"
#include "os/io/url_options.h"

namespace lockstep::io::url_options {
namespace {

constexpr int kMostKbps = 10'000'000;

Duration milliseconds_of(const Option& option, int least = 0) {
  return option.number(least, 3'600'000) * 1ms;
}

// These two return whether the option was theirs. As in librist, 0 often stands for the default.

bool read_repair_option(rist::Tuning& tuning, const Option& option) {
  const auto& [key, value] = option;
  if (key == "bandwidth") {
    tuning.kbps = option.number(1, kMostKbps);
  } else if (key == "return-bandwidth") {
    if (value != "0") tuning.return_kbps = option.number(1, kMostKbps);
  } else if (key == "reorder-buffer") {
    tuning.reordering = milliseconds_of(option);
  } else if (is_one_of(key, {"rtt", "rtt-min", "rtt-max"})) {
    if (key != "rtt-max") tuning.least_round_trip = milliseconds_of(option);
    if (key != "rtt-min") tuning.most_round_trip = milliseconds_of(option);
  } else if (key == "max-retries") {
    if (value != "0") tuning.most_retries = option.number(1, INT_MAX);
  } else if (key == "min-retries") {
    tuning.free_retries = option.number(0, INT_MAX);
  } else if (key == "congestion-control") {
    tuning.round_trips_between_repairs = option.number(0, 2);
  } else {
    return false;
  }
  return true;
}

bool read_session_option(rist::Tuning& tuning, const Option& option) {
  const auto& [key, value] = option;
  if (key == "timing-mode") {
    if (value == "2") fail("timing-mode must be 0 or 1: a node does not go by its sender's date");
    tuning.goes_by_arrival = option.number(0, 1) == 1;
  } else if (key == "session-timeout") {
    // librist raises a shorter one to this too.
    if (value != "0") tuning.peer_gone_after = std::max<Duration>(milliseconds_of(option), 250ms);
  } else if (key == "keepalive-interval") {
    if (value != "0") tuning.keep_alive_every = milliseconds_of(option);
  } else if (key == "virt-src-port") {
    tuning.from_port = option.number<std::uint16_t>(1, 65534);
  } else if (key == "virt-dst-port") {
    tuning.to_port = option.number<std::uint16_t>(2, 65534);
    tuning.names_to_port = true;
    if (tuning.to_port % 2 != 0) fail("virt-dst-port must be even; reports use the next");
  } else if (key == "key-rotation") {
    if (value != "0") tuning.key_rotation = option.number(100, 1 << 30);
  } else {
    return false;
  }
  return true;
}

/// These can be only as they already are.
void check_fixed_option(const StreamUrl& url, const Option& option) {
  const auto& [key, value] = option;
  if (key == "weight") {
    // It shares a feed among the paths of one URL, and the only path has all of it.
    if (!to_int(value)) fail("weight must be a number; a URL has one path");
  } else if (key == "overrun_nonfatal") {
    option.require(true, "a node logs an overrun, and goes on");
  } else if (is_one_of(key, {"verbose-level", "log_level"})) {
    if (value != "6") fail("remove {}: a node logs at librist's usual level, 6", key);
  } else if (is_one_of(key, {"username", "password"})) {
    fail("remove {}: RIST's user names are not supported; use a secret", key);
  } else if (key == "compression") {
    option.require(false, "the advanced profile is not supported");
  } else if (key == "multiplex-mode") {
    if (!is_one_of(value, {"-1", "0"})) fail("multiplex-mode must be 0: a URL carries one feed");
  } else {
    fail_unknown(url, key, "profile, secret, aes-type, buffer, open or librist's tuning");
  }
}

void read_option(StreamUrl& url, const Option& option) {
  const auto& [key, value] = option;
  if (is_one_of(key, {"profile", "rist_profile"})) {
    url.rist_simple = is_one_of(value, {"simple", "0"});
    if (!url.rist_simple && !is_one_of(value, {"main", "1"})) {
      fail("profile must be main or simple");
    }
  } else if (is_one_of(key, {"secret", "passphrase"})) {
    if (value.empty() || value.size() > 127) fail("{} must be 1 to 127 characters", key);
    url.passphrase = value;
  } else if (is_one_of(key, {"aes-type", "encryption"})) {
    if (!is_one_of(value, {"0", "128", "256"})) fail("{} must be 128 or 256", key);
    if (value != "0") url.key_bytes = option.number(128, 256) / 8;
  } else if (is_one_of(key, {"buffer", "buffer-max", "buffer_size", "latency"})) {
    url.latency = option.buffer();
  } else if (key == "cname") {
    if (value.size() > 127) fail("cname must be at most 127 characters");
    url.stream_id = value;
  } else if (key == "fifo_size") {
    option.raise(url.least_socket_bytes, kRtpPayloadBytes);
  } else if (!read_repair_option(url.rist, option) && !read_session_option(url.rist, option)) {
    check_fixed_option(url, option);
  }
}

}  // namespace

void read_rist_options(StreamUrl& url, std::span<const Option> options) {
  Duration least_buffer{};
  for (const Option& option : options) {
    if (option.key != "buffer-min") {
      read_option(url, option);
    } else if (option.value != "0") {
      least_buffer = option.buffer();
    }
  }
  url.latency = std::max(url.latency, least_buffer);
  url.rist.most_round_trip = std::max(url.rist.most_round_trip, url.rist.least_round_trip);
}

void check_rist(const StreamUrl& url) {
  if (url.key_bytes && url.passphrase.empty()) fail("aes-type needs a secret");
  if (!url.rist_simple) return;
  if (!url.passphrase.empty()) fail("the simple profile cannot encrypt; use the main one");
  if (url.port % 2 != 0) fail("the simple profile needs an even port, and uses the next too");
  if (url.listener != url.is_input) {
    fail("in the simple profile the sender calls and the receiver listens; use the main one");
  }
  if (url.host.find(':') != std::string::npos) {
    fail("librist's simple profile does not work over IPv6; use the main one");
  }
  if (url.local_port == 65535) fail("the simple profile uses the port after localport too");
}

}  // namespace lockstep::io::url_options
