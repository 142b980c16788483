#include "os/io/srt_socket.h"
#include "os/io/srt_tuning.h"
#include "os/io/url_options.h"
#include "os/net/socket_address.h"

namespace lockstep::io::url_options {
namespace {

/// Returns whether the option was the size of a buffer.
bool read_srt_room(StreamUrl& url, const Option& option) {
  const auto raise = [&option](int& least, int most, int unit) {
    if (option.value != "-1") least = std::max(least, option.number(1, most) / unit);
  };
  if (is_one_of(option.key, {"fc", "ffs"})) {
    raise(url.srt_least_packets, kMostSrtPackets, 1);
  } else if (is_one_of(option.key, {"rcvbuf", "sndbuf"})) {
    raise(url.srt_least_packets, INT_MAX, kSrtPacketBytes);
  } else if (is_one_of(option.key, {"recv_buffer_size", "send_buffer_size"})) {
    raise(url.least_socket_bytes, INT_MAX, 1);
  } else {
    return false;
  }
  return true;
}

/// These can be only as they already are.
void check_fixed_srt_option(const StreamUrl& url, const Option& option) {
  const auto& [key, value] = option;
  if (is_one_of(key, {"transtype", "smoother", "congestion"})) {
    if (value != "live") fail("{} must be live, as the feed is", key);
  } else if (is_one_of(key, {"tsbpd", "tsbpdmode", "messageapi"})) {
    option.require(true, "it is for any live feed");
  } else if (is_one_of(key, {"enforced_encryption", "enforcedencryption"})) {
    option.require(true, "a peer with another passphrase is refused");
  } else if (is_one_of(key, {"blocking", "wait-for-connection"})) {
    option.require(false, "a live feed waits for no peer");
  } else if (is_one_of(key, {"listen_timeout", "poll-timeout"})) {
    if (!option.is_default()) fail("remove {}: a node never stops waiting for its peer", key);
  } else if (is_one_of(key, {"groupconnect", "groupminstabletimeo"})) {
    if (value != "0") fail("remove {}: SRT's bonding is not supported; give two inputs", key);
  } else if (is_one_of(key, {"cryptomode", "maxrexmitbw"})) {
    fail("remove {}: it needs a newer libsrt", key);
  } else {
    fail_unknown(url, key, "mode, passphrase, pbkeylen, streamid, latency or libsrt's tuning");
  }
}

void read_srt_tuning(StreamUrl& url, const Option& option) {
  const auto& [key, value] = option;
  if (const std::optional<size_t> place = find_srt_tuning(key)) {
    const SrtTuning& tuning = kSrtTunings.at(*place);
    // Where -1 has a meaning, ffmpeg writes -2 for "as libsrt likes".
    if (value == (tuning.least >= 0 ? "-1" : "-2")) return;
    if (tuning.option == SRTO_MINVERSION) {
      url.srt_tunings[*place] = option.version();
    } else {
      url.srt_tunings[*place] =
          tuning.most == 1 ? std::int64_t{option.flag()} : option.number(tuning.least, tuning.most);
    }
  } else if (is_one_of(key, {"rcvlatency", "peerlatency"})) {
    // This is the other way's, in which no feed goes.
    url.srt_back_latency = option.latency();
  } else if (key == "packetfilter") {
    url.srt_packet_filter = value;
  } else {
    check_fixed_srt_option(url, option);
  }
}

/// Returns whether the option says who may call.
bool read_srt_admission(StreamUrl& url, const Option& option) {
  if (option.key == "receivers") {
    if (url.is_input) fail("remove receivers: an input has none");
    url.most_receivers = option.number(1, kMostSrtReceivers);
    return true;
  }
  if (option.key != "allow") return false;
  std::string_view rest = option.value;
  do {
    const std::optional<Subnet> subnet = Subnet::parse(split(rest, ',').first);
    if (!subnet) fail("allow must list {}", kSubnetRule);
    url.allowed.push_back(*subnet);
    rest = split(rest, ',').second;
  } while (!rest.empty());
  return true;
}

void read_srt_option(StreamUrl& url, const Option& option) {
  const auto& [key, value] = option;
  if (key == "mode") {
    url.listener = is_one_of(value, {"listener", "server"});
    if (!url.listener && !is_one_of(value, {"caller", "client"})) {
      fail("mode must be listener or caller");
    }
  } else if (key == "passphrase") {
    if (value.size() < 10 || value.size() > 79) fail("passphrase must be 10 to 79 characters");
    url.passphrase = value;
  } else if (key == "pbkeylen") {
    if (!is_one_of(value, {"0", "16", "24", "32"})) fail("pbkeylen must be 0, 16, 24 or 32");
    if (value != "0") url.key_bytes = option.number(16, 32);
  } else if (is_one_of(key, {"streamid", "srt_streamid"})) {
    if (value.size() > 512) fail("streamid must be at most 512 characters");
    url.stream_id = value;
  } else if (is_one_of(key,
                       {"latency", "tsbpddelay", url.is_input ? "rcvlatency" : "peerlatency"})) {
    url.latency = option.latency();
  } else if (key == "port") {
    url.local_port = option.number<std::uint16_t>(1, 65535);
  } else if (key == "bind") {
    const HostPort place = HostPort::parse(value).value_or(HostPort{unbracketed(value)});
    url.interface = place.host;
    url.local_port = place.port;
  } else {
    read_srt_tuning(url, option);
  }
}

void check_srt(const StreamUrl& url) {
  for (const std::string_view key : {"inputbw", "mininputbw", "oheadbw"}) {
    if (srt_tuning_of(url, key) && srt_tuning_of(url, "maxbw") != 0)
      fail("{} has no effect without maxbw=0", key);
  }
  if (url.srt_tunings.empty() && url.srt_packet_filter.empty()) return;
  // Only libsrt knows all that it refuses.
  try {
    const SrtSocket trial(url);
  } catch (const std::runtime_error& error) {
    fail("{}", error.what());
  }
}

}  // namespace

void read_srt_options(StreamUrl& url, std::span<const Option> options) {
  std::string_view for_listener;
  for (const Option& option : options) {
    if (read_srt_admission(url, option)) {
      for_listener = option.key;
    } else if (!read_srt_room(url, option)) {
      read_srt_option(url, option);
    }
  }
  if (!url.listener && !for_listener.empty()) fail("remove {}: it is for a listener", for_listener);
  check_srt(url);
}

}  // namespace lockstep::io::url_options
