#include "os/io/stream_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <stdexcept>
#include <utility>

#include "core/base/percent.h"
#include "core/crypto/credentials.h"
#include "core/ts/packet.h"
#include "os/io/place.h"
#include "os/io/srt_tuning.h"
#include "os/io/url_options.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

using namespace io::url_options;

constexpr size_t kLongestUrl = 2048;
/// librist's own default.
constexpr Duration kRistBuffer = 1s;
constexpr std::string_view kAmbiguousPassphrase =
    "its passphrase has a + or a %, which tools read differently. Here + is a plus and %XX is one "
    "character, but the peer may take + for a space, or %XX as it stands. Letters, digits and - "
    "are "
    "safe";

enum class Direction : std::uint8_t { kIn, kOut };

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
    if (url_.is_udp()) read_udp_options(url_, own_options_);
    if (url_.transport == Transport::kSrt) read_srt_options(url_, own_options_);
    if (url_.transport == Transport::kRist) read_rist_options(url_, own_options_);
    if (url_.port != 0) settle_host();
    if (!url_.site.empty() && is_group(url_.host)) fail("remove site: a group need not answer");
    if (url_.fills && !url_.paced) fail("fill needs pace=1");
    if (url_.transport == Transport::kRist) check_rist(url_);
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
    if (!input_ && is_one_of(option.key, {"program", "audio"})) {
      read_selection(option);
    } else if (url_.port != 0) {
      read_network_option(option);
    } else if (input_ && url_.transport == Transport::kFile) {
      if (option.key != "loop") fail("unknown option \"{}\"; a file takes only loop", option.key);
      url_.loop = option.flag();
    } else {
      fail("unknown option \"{}\"; this {}", option.key,
           input_ ? "input takes none" : "output takes only program and audio");
    }
  }

  void read_selection(const Option& option) {
    TrackSelection& selection = url_.selection;
    if (option.key == "program" ? selection.program != 0 : !selection.audio.empty())
      fail("give {} only once, as in program=1&audio=eng,fra", option.key);
    if (option.key == "program") {
      selection.program = option.number<std::uint16_t>(1, 65535);
      return;
    }
    const std::string list = option.value + ",";
    for (std::string_view rest = list; !rest.empty(); rest = split(rest, ',').second) {
      if (!selection.add_language(split(rest, ',').first))
        fail("audio must list {}, as in audio=eng,fra", TrackSelection::kLanguageRule);
    }
  }

  void read_network_option(const Option& option) {
    const std::string_view key = option.key;
    if (option.is_default() &&
        is_one_of(key, {"pkt_size", "payload_size", "pbkeylen", "latency", "rcvlatency",
                        "peerlatency", "ttl", "ipttl", "iptos", "dscp", "localport"}))
      return;
    if (read_socket_option(option) || (!input_ && read_timing_option(option))) return;
    if (key == "site") {
      if (input_ || !url_.has_connection())
        fail("only an SRT or RIST output can name a site, since no other hears its receiver");
      if (!is_valid_name(option.value)) fail("a site's name has {}", kNameRule);
      url_.site = option.value;
    } else if (is_one_of(key, {"pkt_size", "payloadsize", "payload_size"})) {
      if (!input_ || url_.transport == Transport::kSrt) read_datagram_size(option);
    } else {
      own_options_.push_back(option);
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
    } else if (option.key == "late") {
      if (!url_.is_timed_by_write()) fail("remove late: this output takes late frames anyway");
      url_.takes_late = option.lateness();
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
    const bool guarded = !url_.passphrase.empty() || !url_.sender.empty() || !url_.allowed.empty();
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
  /// Those that only the URL's transport has.
  std::vector<Option> own_options_;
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

/// The simple profile of RIST takes the next port too, and an input's FEC some above it.
std::vector<int> ports_bound_by(const StreamUrl& url) {
  const int first = url.listener ? url.port : url.local_port;
  if (first == 0) return {};
  if (url.rist_simple) return {first, first + 1};
  if (!url.listener || !url.fec) return {first};
  return {first, first + fec::kColumnPortOffset, first + url.fec->last_port_offset()};
}

std::optional<int> port_bound_by_both(const StreamUrl& one, const StreamUrl& other) {
  const std::vector<int> ports = ports_bound_by(one);
  const auto both = std::ranges::find_first_of(ports, ports_bound_by(other));
  return both != ports.end() ? std::optional(*both) : std::nullopt;
}

/// Nothing if that depends on what a name stands for.
std::optional<Address> address_bound_by(const StreamUrl& url) {
  const std::string& host = !url.listener && is_address(url.interface) ? url.interface : url.host;
  if (!is_address(host)) return std::nullopt;
  const Address address = HostPort{host}.numeric().value_or(Address{});
  const auto every = [](const Address& of) { return of.is_v4() ? Address::v4(0, 0) : Address{}; };
  if (!url.listener && !is_address(url.interface)) return every(address);
  // An input on every address takes its sender's family.
  if (!io::is_every_address(address) || !is_address(url.sender)) return address;
  return every(HostPort{url.sender}.numeric().value_or(Address{}));
}

bool may_bind_one_address(const StreamUrl& one, const StreamUrl& other) {
  const std::optional<Address> ones = address_bound_by(one);
  const std::optional<Address> others = address_bound_by(other);
  if (!ones || !others) return true;
  const auto covers = [](const Address& wide, const Address& narrow) {
    return wide == narrow || (io::is_every_address(wide) && (!wide.is_v4() || narrow.is_v4()));
  };
  return covers(*ones, *others) || covers(*others, *ones);
}

bool are_streams_of_one_port(const StreamUrl& one, const StreamUrl& other) {
  return one.is_srt_listener() && other.is_srt_listener() && one.stream_id != other.stream_id &&
         !one.stream_id.empty() && !other.stream_id.empty() && one.srt_port() == other.srt_port();
}

/// Each member of a group gets every datagram, and libsrt and UDP can send from one port for many.
bool can_share_port(const StreamUrl& one, const StreamUrl& other) {
  const auto both = [&](const auto& holds) { return holds(one) && holds(other); };
  return are_streams_of_one_port(one, other) || both([](const StreamUrl& url) {
           return url.listener && is_group(url.host) && url.shares_port.value_or(true);
         }) ||
         both([](const StreamUrl& url) {
           return !url.listener && url.transport == Transport::kSrt && url.interface.empty();
         }) ||
         both([](const StreamUrl& url) { return !url.listener && url.shares_port == true; });
}

}  // namespace

StreamUrl StreamUrl::srt_port() const {
  StreamUrl own{.transport = transport,
                .is_input = is_input,
                .interface = interface,
                .listener = listener,
                .ttl = ttl,
                .tos = tos,
                .least_socket_bytes = least_socket_bytes};
  const size_t ipv6_only = io::find_srt_tuning("ipv6only").value_or(0);
  if (srt_tunings.contains(ipv6_only)) own.srt_tunings[ipv6_only] = srt_tunings.at(ipv6_only);
  if (!listener) return own;
  own.name = "srt://" + HostPort{host, port}.to_string();
  own.host = host;
  own.port = port;
  // A listener names the length before it hears which stream is wanted.
  own.key_bytes = key_bytes;
  own.is_hub_stream = is_hub_stream;
  return own;
}

std::optional<int> StreamUrl::port_contested_with(const StreamUrl& other) const {
  const std::optional<int> shared = port_bound_by_both(*this, other);
  if (!shared || can_share_port(*this, other) || !may_bind_one_address(*this, other))
    return std::nullopt;
  const bool are_on_two_interfaces = !interface.empty() && !other.interface.empty() &&
                                     is_address(interface) == is_address(other.interface) &&
                                     interface != other.interface;
  return are_on_two_interfaces ? std::nullopt : shared;
}

bool StreamUrl::may_share_peer(const StreamUrl& other) const {
  if (port != other.port || (transport != other.transport && !(is_udp() && other.is_udp()))) {
    return false;
  }
  if (port == 0) return path.lexically_normal() == other.path.lexically_normal();
  if (are_streams_of_one_port(*this, other)) return false;
  // A name may stand for any address.
  return listener || other.listener || !is_address(host) || !is_address(other.host) ||
         is_same_host(host, other.host);
}

bool StreamUrl::may_collide(const StreamUrl& other) const {
  return may_share_peer(other) ||
         (port_bound_by_both(*this, other) && !are_streams_of_one_port(*this, other));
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

std::string site_named_by(std::string_view url) {
  std::string site;
  for (auto rest = split(url, '?').second; !rest.empty(); rest = split(rest, '&').second) {
    const auto [key, value] = split(split(rest, '&').first, '=');
    if (key == "site") site = percent_decoded(value);
  }
  return site;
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
