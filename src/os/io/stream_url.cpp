#include "os/io/stream_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <climits>
#include <regex>
#include <stdexcept>
#include <utility>

#include "core/base/percent.h"
#include "core/ts/packet.h"
#include "os/io/place.h"
#include "os/io/srt_socket.h"
#include "os/io/srt_tuning.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

constexpr size_t kLongestUrl = 2048;
/// librist's own default.
constexpr Duration kRistBuffer = 1s;
constexpr std::string_view kAmbiguousPassphrase =
    "its passphrase has a + or a %, which tools read differently. Here + is a plus and %XX is one "
    "character, but the peer may take + for a space, or %XX as it stands. Letters, digits and - "
    "are "
    "safe";

enum class Direction : std::uint8_t { kIn, kOut };

template <class... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw std::invalid_argument(fmt::format(format, std::forward<Args>(args)...));
}

bool is_one_of(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

/// What comes before the first `mark` and what comes after it, which is empty without one.
std::pair<std::string_view, std::string_view> split(std::string_view text, char mark) {
  const size_t at = text.find(mark);
  if (at == std::string_view::npos) return {text, {}};
  return {text.substr(0, at), text.substr(at + 1)};
}

std::optional<std::int64_t> to_int(std::string_view text) {
  std::int64_t value = 0;
  const bool is_hex = text.starts_with("0x");
  const auto [end, error] =
      std::from_chars(text.begin() + (is_hex ? 2 : 0), text.end(), value, is_hex ? 16 : 10);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(letter & 0xff));
  return lower;
}

std::string unbracketed(std::string_view host) {
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  return std::string(bracketed ? host.substr(1, host.size() - 2) : host);
}

std::optional<Transport> network_transport(std::string_view scheme) {
  if (scheme == "udp") return Transport::kUdp;
  if (scheme == "rtp") return Transport::kRtp;
  if (scheme == "srt") return Transport::kSrt;
  return scheme == "rist" ? std::optional(Transport::kRist) : std::nullopt;
}

/// Whether this is more likely a mistyped address than the name of a file.
bool looks_like_address(std::string_view place) {
  static const std::regex kPath(R"((\.{0,2}/(?!/)).*)");
  static const std::regex kScheme(R"(\s*([a-z0-9+]+\s*[:;]\s*[/\\]|[a-z]+//|//|@|pipe:).*)"
                                  R"(|\s*(udp|rtp|srt|rist)\s*[:;@\\].*)");
  static const std::regex kMediaFile(R"(.*\.(ts|m2ts|mts|m2t|trp|mpg|mpeg|mpegts))");
  static const std::regex kHost(R"(.*:.*|[0-9.\s]+|.*(\d+\.){3}\d+.*|localhost\b.*)"
                                R"(|([a-z0-9-]+\.){2,}[a-z]+|[a-z0-9-]+\.(local|lan|com|net|org))"
                                R"(|(udp|rtp|srt|rist)\b.*\d)");
  const std::string text = lower_case(place);
  if (std::regex_match(text, kPath)) return false;
  return std::regex_match(text, kScheme) ||
         (!std::regex_match(text, kMediaFile) && std::regex_match(text, kHost));
}

bool is_address(const std::string& host) { return !host.empty() && HostPort{host}.numeric(); }

bool is_every_address(const std::string& host) {
  const std::optional<Address> address = HostPort{host}.numeric();
  // The resolver takes "0" and "0.0" for that too.
  return address == Address{} || address == Address::v4(0, 0) ||
         host.find_first_not_of("0.") == std::string::npos;
}

bool is_group(const std::string& host) {
  return is_address(host) && io::is_multicast(HostPort{host}.numeric().value_or(Address{}));
}

struct Option {
  std::string_view key;
  std::string value;

  template <class Number>
  [[nodiscard]] Number number(Number least, Number most) const {
    const std::optional<std::int64_t> parsed = to_int(value);
    if (!parsed || *parsed < least || *parsed > most) {
      fail("{} must be a number from {} to {}", key, least, most);
    }
    return static_cast<Number>(*parsed);
  }

  [[nodiscard]] bool flag() const {
    if (is_one_of(value, {"", "1", "true", "yes", "on"})) return true;
    if (is_one_of(value, {"0", "false", "no", "off"})) return false;
    fail("{} must be 1 or 0", key);
  }

  /// A bare number is in milliseconds. Nothing if the value is no time.
  [[nodiscard]] std::optional<double> milliseconds() const {
    const std::string_view text = std::string_view(value).substr(value.starts_with('+') ? 1 : 0);
    double count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    const std::string_view unit(end, text.end());
    if (error != std::errc{} || !is_one_of(unit, {"", "ms", "s"})) return std::nullopt;
    return unit == "s" ? count * 1000 : count;
  }

  /// srt-live-transmit counts in milliseconds and ffmpeg in microseconds; their ranges do not meet.
  [[nodiscard]] Duration latency() const {
    std::optional<double> ms = milliseconds();
    if (!ms) fail("{0} must be a time, as in {0}=120ms or {0}=2s", key);
    if (*ms >= 20'000 && !value.ends_with('s')) *ms /= 1000;
    if (!(ms >= 0 && ms < 20'000)) fail("{0} must be from 0 to under 20 s, as in {0}=120ms", key);
    return from_ms(*ms);
  }

  /// RIST's tools all count in milliseconds.
  [[nodiscard]] Duration buffer() const {
    const std::optional<double> ms = milliseconds();
    if (!ms || !(ms >= 1 && ms <= 30'000))
      fail("{0} must be from 1 ms to 30 s, as in {0}=1000", key);
    return from_ms(*ms);
  }

  /// As 1.4.2, or as the number that libsrt makes of it.
  [[nodiscard]] std::int64_t version() const {
    if (value.find('.') == std::string::npos) return number(0, 0xff'ffff);
    const auto [first, rest] = split(value, '.');
    std::int64_t packed = 0;
    for (const std::string_view part : {first, split(rest, '.').first, split(rest, '.').second}) {
      packed = (256 * packed) + Option{key, std::string(part)}.number(0, 255);
    }
    return packed;
  }

  /// An edge counts as dark when no output has taken a frame a second after its deadline.
  [[nodiscard]] Duration offset() const {
    const std::optional<double> ms = milliseconds();
    if (!ms || !(ms >= -5000 && ms <= 800)) {
      fail("offset must be a time from -5s (earlier) to 800ms (later), as in offset=-40ms");
    }
    return from_ms(*ms);
  }
};

class Parser {
 public:
  Parser(Direction direction, std::filesystem::path folder)
      : input_(direction == Direction::kIn), folder_(std::move(folder)) {}

  StreamUrl parse(std::string_view text) {
    if (text.size() > kLongestUrl) fail("a URL may have {} characters at most", kLongestUrl);
    const auto [place, query] = split(text, '?');
    url_.name = place;
    url_.is_input = input_;
    read_place(place);
    for (std::string_view rest = query; !rest.empty(); rest = split(rest, '&').second) {
      const auto [key, value] = split(split(rest, '&').first, '=');
      if (!key.empty()) read_option({key, percent_decoded(value)});
      if (is_one_of(key, {"passphrase", "secret"}) && value.find_first_of("+%") != value.npos) {
        url_.caution = kAmbiguousPassphrase;
      }
    }
    if (url_.port != 0) settle_host();
    if (url_.is_udp()) check_fec();
    if (url_.fills && !url_.paced) fail("fill needs pace=1");
    if (url_.transport == Transport::kRist) check_rist();
    if (url_.transport == Transport::kSrt) check_srt();
    return url_;
  }

 private:
  void read_place(std::string_view place) {
    const std::string scheme = lower_case(split(place, ':').first);
    const std::string_view rest = split(place, ':').second;
    const std::optional<Transport> transport = network_transport(scheme);
    if (is_one_of(place, {"-", "pipe:", "file://con", input_ ? "pipe:0" : "pipe:1",
                          input_ ? "stdin" : "stdout", input_ ? "/dev/stdin" : "/dev/stdout"})) {
      url_.transport = Transport::kStandardStream;
      url_.name = input_ ? "standard input" : "standard output";
    } else if (transport && rest.starts_with("//")) {
      url_.transport = *transport;
      if (transport == Transport::kRist) url_.latency = kRistBuffer;
      read_address(scheme, rest.substr(2));
    } else if (scheme == "file") {
      read_path(percent_decoded(rest.substr(rest.starts_with("//") ? 2 : 0)));
    } else if (looks_like_address(place)) {
      fail(
          "write udp://HOST:PORT, rtp://HOST:PORT, srt://HOST:PORT, rist://HOST:PORT, or - for {}; "
          "for a file of this name, put ./ before it",
          input_ ? "standard input" : "standard output");
    } else {
      read_path(place);
    }
  }

  void read_path(const std::filesystem::path& path) {
    if (path.empty()) fail("give a file's path, or a URL such as rtp://127.0.0.1:5000");
    url_.transport = Transport::kFile;
    url_.path = folder_ / path;
    const std::string ending = lower_case(path.extension().string());
    if (!input_ && is_one_of(ending, {".mp4", ".mov", ".mkv", ".flv", ".m3u8", ".mpd"})) {
      url_.caution = "a recording is always a transport stream, whatever its name ends in";
    }
  }

  void read_address(std::string_view scheme, std::string_view address) {
    if (address.ends_with('/')) address.remove_suffix(1);
    const bool has_at = address.find('@') != std::string_view::npos;
    if (has_at) {
      const auto [sender, rest] = split(address, '@');
      if (!sender.empty() && (!input_ || !url_.is_udp())) {
        fail("only a UDP or RTP input takes SENDER@ before its address");
      }
      url_.sender = unbracketed(sender);
      address = rest;
    }
    const std::optional<HostPort> place = HostPort::parse(address);
    if (!place || place->port == 0) {
      fail(
          "write {0}://HOST:PORT with a port from 1 to 65535, as in {0}://127.0.0.1:5000 or "
          "{0}://[::1]:5000",
          scheme);
    }
    url_.host = place->host;
    url_.port = place->port;
    // The resolver would take 239.1.1 for 239.1.0.1.
    if (url_.host.find_first_not_of("0123456789.") == std::string::npos && !is_address(url_.host) &&
        !is_every_address(url_.host)) {
      fail("an IPv4 address has four numbers from 0 to 255");
    }
    if (url_.transport == Transport::kSrt && is_group(url_.host))
      fail("SRT cannot use a multicast group");
    if (url_.transport == Transport::kSrt) url_.listener = is_every_address(url_.host);
    if (url_.transport == Transport::kRist) url_.listener = has_at;
    if (url_.is_udp()) url_.listener = input_;
  }

  void read_option(const Option& option) {
    if (url_.port != 0) {
      read_network_option(option);
    } else if (input_ && url_.transport == Transport::kFile) {
      if (option.key != "loop") fail("unknown option \"{}\"; a file takes only loop", option.key);
      url_.loop = option.flag();
    } else {
      fail("unknown option \"{}\"; this {} takes none", option.key, input_ ? "input" : "output");
    }
  }

  void read_network_option(const Option& option) {
    const std::string_view key = option.key;
    // ffmpeg writes -1 for "as the library likes".
    if (option.value == "-1" &&
        is_one_of(key, {"pkt_size", "payload_size", "pbkeylen", "latency", "rcvlatency",
                        "peerlatency", "ttl", "ipttl", "iptos", "dscp", "localport"}))
      return;
    if (read_socket_option(option) || (!input_ && read_timing_option(option))) return;
    if (is_one_of(key, {"pkt_size", "payloadsize", "payload_size"})) {
      if (!input_ || url_.transport == Transport::kSrt) read_datagram_size(option);
    } else if (url_.is_udp()) {
      read_udp_option(option);
    } else if (url_.transport == Transport::kSrt) {
      if (!read_srt_room(option)) read_srt_option(option);
    } else {
      read_rist_option(option);
    }
  }

  // Those that return a bool say whether the option was theirs.

  bool read_socket_option(const Option& option) {
    const std::string_view key = option.key;
    if (key == "open") {
      open_ = option.flag();
    } else if (is_one_of(key, {"interface", "localaddr", "adapter", "bindtodevice", "miface",
                               "multicast-iface", "localaddress"})) {
      url_.interface = unbracketed(option.value);
    } else if (is_one_of(key, {"localport", "local_port", "localrtpport", "local_rtpport"})) {
      (input_ && url_.is_udp() ? url_.port : url_.local_port) =
          option.number<std::uint16_t>(1, 65535);
    } else if (is_one_of(key, {"ttl", "ipttl"})) {
      url_.ttl = option.number(1, 255);
    } else if (is_one_of(key, {"tos", "iptos", "dscp"})) {
      url_.tos = key == "dscp" ? 4 * option.number(0, 63) : option.number(0, 255);
    } else {
      return false;
    }
    return true;
  }

  bool read_timing_option(const Option& option) {
    if (option.key == "pace") {
      url_.paced = option.flag();
    } else if (option.key == "fill") {
      url_.fills = option.flag();
    } else if (option.key == "offset") {
      url_.offset = option.offset();
    } else if (option.key == "ahead") {
      if (url_.is_udp())
        fail("UDP and RTP do not know their receiver's buffer; write offset=-50ms");
      url_.ahead = option.flag();
    } else {
      return false;
    }
    return true;
  }

  void read_datagram_size(const Option& option) {
    const size_t bytes = option.number<int>(ts::kPacketBytes, url_.is_udp() ? 9000 : 1456);
    // An SRT input's size is its sender's, which FEC must know exactly.
    url_.datagram_bytes = input_ ? bytes : bytes - (bytes % ts::kPacketBytes);
  }

  [[noreturn]] void fail_unknown(std::string_view key, std::string_view known) const {
    // After a passphrase, what looks like an option may be the rest of it.
    if (url_.passphrase.empty()) fail("unknown option \"{}\"; use {}", key, known);
    fail("unknown option after the passphrase; use {} (and write an & in a value as %26)", known);
  }

  void read_udp_option(const Option& option) {
    const std::string_view key = option.key;
    if (input_ && is_one_of(key, {"source", "sources"})) {
      if (option.value.find(',') != std::string::npos) fail("{} takes one sender", key);
      url_.sender = unbracketed(option.value);
    } else if (!input_ && key == "offload") {
      url_.offload = option.flag();
    } else if (key == "fec") {
      read_fec(option);
    } else if (is_one_of(key, {"row_fec", "enable-row-fec"})) {
      row_fec_ = option.flag();
    } else if (input_ && key == "latency") {
      url_.fec_delay = option.latency();
    } else if (key == "bitrate") {
      url_.paced = option.value != "0";
    } else if (!is_one_of(key, {"buffer_size",
                                "fifo_size",
                                "rcvbuf",
                                "sndbuf",
                                "overrun_nonfatal",
                                "reuse",
                                "reuse_socket",
                                "timeout",
                                "rw_timeout",
                                "burst_bits",
                                "broadcast",
                                "connect",
                                "listen",
                                "multicast",
                                "mcloop",
                                "rtcpport",
                                "write_to_source",
                                "max_delay",
                                "reorder_queue_size",
                                "flush_packets",
                                "rtcp_port",
                                "localrtcpport",
                                "local_rtcpport"})) {
      // Those are other programs' tuning, which is not needed here.
      fail_unknown(
          key,
          input_ ? "interface, source, fec or open"
                 : "pace, fill, offset, fec, offload, pkt_size, ttl, tos, interface or localport");
    }
  }

  /// As ffmpeg's -fec has it, as decoders' menus show a matrix, or as a plain switch.
  void read_fec(const Option& option) {
    static const std::regex kFfmpeg(R"(prompeg(=[ld]=\d{1,3}(:[ld]=\d{1,3})?)?)");
    static const std::regex kSide(R"(([ld])=(\d+))");
    static const std::regex kColumnsByRows(R"((\d{1,3})x(\d{1,3}))");
    const std::string text = lower_case(option.value);
    fec::Matrix& matrix = url_.fec.emplace();
    if (std::smatch sides; std::regex_match(text, sides, kColumnsByRows)) {
      matrix = {.columns = static_cast<unsigned>(std::stoi(sides[1])),
                .rows = static_cast<unsigned>(std::stoi(sides[2]))};
    } else if (std::regex_match(text, kFfmpeg)) {
      for (std::sregex_iterator side(text.begin(), text.end(), kSide), end; side != end; ++side) {
        ((*side)[1] == "l" ? matrix.columns : matrix.rows) = std::stoi((*side)[2]);
      }
    } else if (is_one_of(text, {"0", "false", "no", "off"})) {
      url_.fec.reset();
    } else if (!is_one_of(text, {"", "1", "true", "yes", "on"})) {
      fail("write fec=1, or give its columns and rows, as in fec=10x5 or fec=prompeg=l=10:d=5");
    }
  }

  void check_fec() {
    if (!url_.fec) {
      if (row_fec_ || url_.fec_delay) fail("{} needs fec=1", row_fec_ ? "row_fec" : "latency");
      return;
    }
    fec::Matrix& matrix = *url_.fec;
    matrix.has_row_fec = row_fec_.value_or(true);
    if (url_.port > 65535 - matrix.last_port_offset()) {
      fail("fec needs the ports 2 and 4 above the address's too");
    }
    if (input_) return;
    if (url_.transport != Transport::kRtp) fail("fec needs RTP's numbers; write rtp://");
    if (matrix.columns < (matrix.has_row_fec ? 4 : 1) || matrix.columns > 20 || matrix.rows < 4 ||
        matrix.rows > 20 || matrix.size() > 100) {
      fail(
          "fec must have 4 to 20 columns (from 1 with row_fec=0), 4 to 20 rows, and at most 100 "
          "datagrams in all");
    }
  }

  bool read_srt_room(const Option& option) {
    const auto raise = [&option](int& least, int most, int unit) {
      if (option.value != "-1") least = std::max(least, option.number(1, most) / unit);
    };
    if (is_one_of(option.key, {"fc", "ffs"})) {
      raise(url_.srt_least_packets, io::kMostSrtPackets, 1);
    } else if (is_one_of(option.key, {"rcvbuf", "sndbuf"})) {
      raise(url_.srt_least_packets, INT_MAX, io::kSrtPacketBytes);
    } else if (is_one_of(option.key, {"recv_buffer_size", "send_buffer_size"})) {
      raise(url_.srt_least_socket_bytes, INT_MAX, 1);
    } else {
      return false;
    }
    return true;
  }

  void read_srt_option(const Option& option) {
    const auto& [key, value] = option;
    if (key == "mode") {
      url_.listener = is_one_of(value, {"listener", "server"});
      if (!url_.listener && !is_one_of(value, {"caller", "client"})) {
        fail("mode must be listener or caller");
      }
    } else if (key == "passphrase") {
      if (value.size() < 10 || value.size() > 79) fail("passphrase must be 10 to 79 characters");
      url_.passphrase = value;
    } else if (key == "pbkeylen") {
      if (!is_one_of(value, {"0", "16", "24", "32"})) fail("pbkeylen must be 0, 16, 24 or 32");
      if (value != "0") url_.key_bytes = option.number(16, 32);
    } else if (is_one_of(key, {"streamid", "srt_streamid"})) {
      if (value.size() > 512) fail("streamid must be at most 512 characters");
      url_.stream_id = value;
    } else if (is_one_of(key, {"latency", "tsbpddelay", input_ ? "rcvlatency" : "peerlatency"})) {
      url_.latency = option.latency();
    } else if (key == "port") {
      url_.local_port = option.number<std::uint16_t>(1, 65535);
    } else if (key == "bind") {
      const HostPort place = HostPort::parse(value).value_or(HostPort{unbracketed(value)});
      url_.interface = place.host;
      url_.local_port = place.port;
    } else {
      read_srt_tuning(option);
    }
  }

  void read_srt_tuning(const Option& option) {
    const auto& [key, value] = option;
    if (const std::optional<size_t> place = io::find_srt_tuning(key)) {
      const io::SrtTuning& tuning = io::kSrtTunings.at(*place);
      // ffmpeg writes -1 for "as libsrt likes".
      if (value == "-1" && tuning.least >= 0) return;
      if (tuning.option == SRTO_MINVERSION) {
        url_.srt_tunings[*place] = option.version();
      } else {
        url_.srt_tunings[*place] = tuning.most == 1 ? std::int64_t{option.flag()}
                                                    : option.number(tuning.least, tuning.most);
      }
    } else if (is_one_of(key, {"rcvlatency", "peerlatency"})) {
      // This is the other way's, in which no feed goes.
      url_.srt_back_latency = option.latency();
    } else if (key == "packetfilter") {
      url_.srt_packet_filter = value;
    } else {
      check_fixed_srt_option(option);
    }
  }

  /// These can be only as they already are.
  void check_fixed_srt_option(const Option& option) const {
    const auto& [key, value] = option;
    const bool is_default = value == "-1";
    if (is_one_of(key, {"transtype", "smoother", "congestion"})) {
      if (value != "live") fail("{} must be live, as the feed is", key);
    } else if (is_one_of(key, {"tsbpd", "tsbpdmode", "messageapi"})) {
      if (!is_default && !option.flag()) fail("{} must be 1, as it is for any live feed", key);
    } else if (is_one_of(key, {"enforced_encryption", "enforcedencryption"})) {
      if (!is_default && !option.flag())
        fail("{} must be 1: a peer with another passphrase is refused", key);
    } else if (is_one_of(key, {"blocking", "wait-for-connection"})) {
      if (option.flag()) fail("{} must be 0: a live feed waits for no peer", key);
    } else if (is_one_of(key, {"listen_timeout", "poll-timeout"})) {
      if (!is_default) fail("remove {}: a node never stops waiting for its peer", key);
    } else {
      fail_unknown(key, "mode, passphrase, pbkeylen, streamid, latency or libsrt's tuning");
    }
  }

  void check_srt() const {
    for (const std::string_view key : {"inputbw", "mininputbw", "oheadbw"}) {
      if (io::srt_tuning_of(url_, key) && io::srt_tuning_of(url_, "maxbw") != 0)
        fail("{} has no effect without maxbw=0", key);
    }
    if (url_.srt_tunings.empty() && url_.srt_packet_filter.empty()) return;
    // Only libsrt knows all that it refuses.
    try {
      const io::SrtSocket trial(url_);
    } catch (const std::runtime_error& error) {
      fail("{}", error.what());
    }
  }

  void read_rist_option(const Option& option) {
    const auto& [key, value] = option;
    if (is_one_of(key, {"profile", "rist_profile"})) {
      url_.rist_simple = is_one_of(value, {"simple", "0"});
      if (!url_.rist_simple && !is_one_of(value, {"main", "1"})) {
        fail("profile must be main or simple");
      }
    } else if (is_one_of(key, {"secret", "passphrase"})) {
      if (value.empty() || value.size() > 127) fail("{} must be 1 to 127 characters", key);
      url_.passphrase = value;
    } else if (is_one_of(key, {"aes-type", "encryption"})) {
      if (!is_one_of(value, {"0", "128", "256"})) fail("{} must be 128 or 256", key);
      if (value != "0") url_.key_bytes = option.number(128, 256) / 8;
    } else if (is_one_of(key, {"buffer", "buffer-max", "buffer_size", "latency"})) {
      url_.latency = option.buffer();
    } else if (key == "key-rotation") {
      if (value != "0") url_.rist_key_rotation = option.number(100, 1 << 30);
    } else if (key == "bandwidth") {
      url_.rist_kbps = option.number(1, 10'000'000);
    } else if (key == "cname") {
      if (value.size() > 127) fail("cname must be at most 127 characters");
      url_.stream_id = value;
    } else if (!is_one_of(key, {"buffer-min", "return-bandwidth", "reorder-buffer", "rtt",
                                "rtt-min", "rtt-max", "weight", "session-timeout",
                                "keepalive-interval", "congestion-control", "min-retries",
                                "max-retries", "rtt-multiplier", "timing-mode", "fifo_size",
                                "overrun_nonfatal", "verbose-level", "log_level"})) {
      fail_unknown(key, "profile, secret, aes-type, buffer, bandwidth, cname or open");
    }
  }

  void check_rist() const {
    if (url_.key_bytes && url_.passphrase.empty()) fail("aes-type needs a secret");
    if (!url_.rist_simple) return;
    if (!url_.passphrase.empty()) fail("the simple profile cannot encrypt; use the main one");
    if (url_.port % 2 != 0) fail("the simple profile needs an even port, and uses the next too");
    if (url_.listener != input_) {
      fail("in the simple profile the sender calls and the receiver listens; use the main one");
    }
    if (url_.host.find(':') != std::string::npos) {
      fail("librist's simple profile does not work over IPv6; use the main one");
    }
    if (url_.local_port == 65535) fail("the simple profile uses the port after localport too");
  }

  void settle_host() {
    if (!url_.listener) {
      if (url_.host.empty() && url_.is_udp()) url_.host = "127.0.0.1";
      if (url_.host.empty()) fail("a caller needs a host to call");
      return;
    }
    if (url_.local_port != 0 && url_.local_port != url_.port) {
      fail("a listener has only the port in its address; remove the other");
    }
    if (is_group(url_.host)) return;
    if (is_address(url_.interface)) url_.host = std::exchange(url_.interface, {});
    // A port that anyone could use stays on this machine unless the URL says otherwise.
    const bool guarded = !url_.passphrase.empty() || !url_.sender.empty();
    if (url_.host.empty())
      url_.host = guarded || open_ || !url_.interface.empty() ? "0.0.0.0" : "127.0.0.1";
    if (!is_every_address(url_.host) || guarded || open_) return;
    fail("anyone who can reach this port could {} the feed; {}, or name one address, or add open=1",
         input_ ? "replace" : "take",
         url_.is_udp()                       ? "name the sender, as in rtp://SENDER@:PORT"
         : url_.transport == Transport::kSrt ? "add a passphrase"
                                             : "add a secret");
  }

  bool input_;
  std::filesystem::path folder_;
  StreamUrl url_;
  bool open_ = false;
  std::optional<bool> row_fec_;
};

tl::expected<StreamUrl, std::string> parse(std::string_view text, Direction direction,
                                           const std::filesystem::path& folder) {
  try {
    return Parser(direction, folder).parse(text);
  } catch (const std::invalid_argument& error) {
    return tl::unexpected(std::string(error.what()));
  }
}

bool is_same_host(const std::string& one, const std::string& other) {
  if (!is_address(one)) return lower_case(one) == lower_case(other);
  return HostPort{one}.numeric() == HostPort{other}.numeric();
}

/// Behind a link, ".." leads elsewhere than its spelling says.
bool is_same_path(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto steps = [](const std::filesystem::path& path) {
    std::vector<std::filesystem::path> kept(path.begin(), path.end());
    std::erase(kept, ".");
    return kept;
  };
  return steps(one) == steps(other);
}

}  // namespace

bool StreamUrl::may_share_peer(const StreamUrl& other) const {
  if (port != other.port || (transport != other.transport && !(is_udp() && other.is_udp()))) {
    return false;
  }
  if (port == 0) return path.lexically_normal() == other.path.lexically_normal();
  // A name may stand for any address.
  return listener || other.listener || !is_address(host) || !is_address(other.host) ||
         is_same_host(host, other.host);
}

bool StreamUrl::may_collide(const StreamUrl& other) const {
  // The simple profile of RIST takes the next port too, and an input's FEC some above it.
  const auto bound = [](const StreamUrl& url) {
    const int first = url.listener ? url.port : url.local_port;
    const int for_fec = url.listener && url.fec ? url.fec->last_port_offset() : 0;
    return std::pair(first, first + (url.rist_simple ? 1 : for_fec));
  };
  const auto [first, last] = bound(*this);
  const auto [others_first, others_last] = bound(other);
  return may_share_peer(other) ||
         (first != 0 && others_first != 0 && first <= others_last && others_first <= last);
}

bool StreamUrl::mixes_with(const StreamUrl& other) const {
  const auto takes_fec_of = [](const StreamUrl& one, const StreamUrl& protector) {
    return protector.fec && one.is_udp() &&
           (one.port == protector.port + fec::kColumnPortOffset ||
            one.port == protector.port + protector.fec->last_port_offset());
  };
  if (takes_fec_of(*this, other) || takes_fec_of(other, *this)) {
    return is_same_host(host, other.host) && interface == other.interface;
  }
  if (!may_share_peer(other) || has_connection()) return false;
  if (port == 0) return is_same_path(path, other.path);
  return is_same_host(host, other.host) && interface == other.interface &&
         local_port == other.local_port && offset == other.offset;
}

tl::expected<StreamUrl, std::string> parse_input_url(std::string_view url,
                                                     const std::filesystem::path& folder) {
  return parse(url, Direction::kIn, folder);
}

tl::expected<StreamUrl, std::string> parse_output_url(std::string_view url,
                                                      const std::filesystem::path& folder) {
  return parse(url, Direction::kOut, folder);
}

}  // namespace lockstep
