#include "os/io/stream_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "core/base/percent.h"
#include "core/ts/packet.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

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

std::optional<int> to_int(std::string_view text) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

struct Option {
  std::string_view key;
  std::string value;

  [[nodiscard]] int number(int least, int most) const {
    const std::optional<int> parsed = to_int(value);
    if (!parsed || *parsed < least || *parsed > most) {
      fail("{} must be a number from {} to {}", key, least, most);
    }
    return *parsed;
  }

  [[nodiscard]] bool flag() const {
    if (is_one_of(value, {"", "1", "true", "yes", "on"})) return true;
    if (is_one_of(value, {"0", "false", "no", "off"})) return false;
    fail("{} must be 1 or 0", key);
  }

  /// srt-live-transmit counts in milliseconds and ffmpeg in microseconds; their ranges do not meet.
  [[nodiscard]] Duration latency() const {
    const bool has_unit = value.ends_with("ms");
    const int count = to_int(value.substr(0, value.size() - (has_unit ? 2 : 0))).value_or(-1);
    const Duration span =
        has_unit || count < 20'000 ? count * Duration{1ms} : count * Duration{1us};
    if (span < 0s || span >= 20s) fail("{} must be under 20 s, as in {}=120ms", key, key);
    return span;
  }
};

class Parser {
 public:
  Parser(Direction direction, std::filesystem::path folder)
      : input_(direction == Direction::kIn), folder_(std::move(folder)) {}

  StreamUrl parse(std::string_view text) {
    const auto [place, query] = split(text, '?');
    url_.name = place;
    read_place(place);
    for (std::string_view rest = query; !rest.empty(); rest = split(rest, '&').second) {
      const auto [key, value] = split(split(rest, '&').first, '=');
      if (!key.empty()) read_option({key, percent_decoded(value)});
    }
    if (url_.port != 0) settle_host();
    return url_;
  }

 private:
  void read_place(std::string_view place) {
    const auto [scheme, rest] = split(place, ':');
    if (is_one_of(place, {"-", "pipe:", "file://con", input_ ? "pipe:0" : "pipe:1",
                          input_ ? "stdin" : "stdout", input_ ? "/dev/stdin" : "/dev/stdout"})) {
      url_.transport = Transport::kStandardStream;
      url_.name = input_ ? "standard input" : "standard output";
    } else if (is_one_of(scheme, {"udp", "rtp", "srt"}) && rest.starts_with("//")) {
      url_.transport = scheme == "udp"   ? Transport::kUdp
                       : scheme == "rtp" ? Transport::kRtp
                                         : Transport::kSrt;
      read_address(scheme, rest.substr(2));
    } else if (scheme == "file") {
      read_path(percent_decoded(rest.substr(rest.starts_with("//") ? 2 : 0)));
    } else if (rest.starts_with("/") || scheme == "pipe" || HostPort::parse(place) ||
               is_one_of(scheme, {"udp", "rtp", "srt"})) {
      fail("write udp://HOST:PORT, rtp://HOST:PORT, srt://HOST:PORT, a file's path, or - for {}",
           input_ ? "standard input" : "standard output");
    } else {
      read_path(place);
    }
  }

  void read_path(const std::filesystem::path& path) {
    if (path.empty()) fail("give a file's path, or a URL such as udp://127.0.0.1:5000");
    url_.transport = Transport::kFile;
    url_.path = folder_ / path;
  }

  void read_address(std::string_view scheme, std::string_view address) {
    if (address.ends_with('/')) address.remove_suffix(1);
    if (address.find('@') != std::string_view::npos) {
      const auto [sender, rest] = split(address, '@');
      if (!sender.empty() && (!input_ || url_.transport == Transport::kSrt)) {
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
    url_.listener =
        url_.transport == Transport::kSrt && is_one_of(url_.host, {"", "0.0.0.0", "::"});
  }

  static std::string unbracketed(std::string_view host) {
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    return std::string(bracketed ? host.substr(1, host.size() - 2) : host);
  }

  void read_option(const Option& option) {
    const bool network = url_.port != 0;
    if (!input_ && network && option.key == "pace") {
      url_.paced = option.flag();
    } else if (network && is_one_of(option.key, {"pkt_size", "payloadsize", "payload_size"})) {
      if (!input_) read_datagram_size(option);
    } else if (url_.transport == Transport::kSrt) {
      read_srt_option(option);
    } else if (network) {
      read_udp_option(option);
    } else if (input_ && url_.transport == Transport::kFile) {
      if (option.key != "loop") fail("unknown option \"{}\"; a file takes only loop", option.key);
      url_.loop = option.flag();
    } else {
      fail("unknown option \"{}\"; this {} takes none", option.key, input_ ? "input" : "output");
    }
  }

  void read_datagram_size(const Option& option) {
    const int most = url_.transport == Transport::kSrt ? 1456 : 9000;
    const size_t bytes = option.number(ts::kPacketBytes, most);
    url_.datagram_bytes = bytes - (bytes % ts::kPacketBytes);
  }

  void read_udp_option(const Option& option) {
    const std::string_view key = option.key;
    if (is_one_of(key, {"interface", "localaddr", "adapter"})) {
      url_.interface = unbracketed(option.value);
    } else if (input_ && is_one_of(key, {"source", "sources"})) {
      if (option.value.find(',') != std::string::npos) fail("{} takes one sender", key);
      url_.sender = unbracketed(option.value);
    } else if (!input_ && key == "ttl") {
      url_.ttl = option.number(1, 255);
    } else if (!input_ && is_one_of(key, {"tos", "iptos"})) {
      url_.tos = option.number(0, 255);
    } else if (!is_one_of(key, {"buffer_size", "fifo_size", "overrun_nonfatal", "reuse", "rcvbuf",
                                "sndbuf"})) {  // Other programs' tuning, which is not needed here.
      fail("unknown option \"{}\"; use {}", key,
           input_ ? "interface or source" : "pace, pkt_size, ttl, tos or interface");
    }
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
      if (!is_one_of(value, {"16", "24", "32"})) fail("pbkeylen must be 16, 24 or 32");
      url_.key_bytes = to_int(value);
    } else if (is_one_of(key, {"streamid", "srt_streamid"})) {
      if (value.size() > 512) fail("streamid must be at most 512 characters");
      url_.stream_id = value;
    } else if (is_one_of(key, {"latency", input_ ? "rcvlatency" : "peerlatency"})) {
      url_.latency = option.latency();
    } else if (key != "transtype" || value != "live") {
      // After a passphrase, what looks like an option may be the rest of it.
      fail(
          "unknown option{}; use mode, passphrase, pbkeylen, streamid{} or latency (and write an & "
          "in a value as %26)",
          url_.passphrase.empty() ? fmt::format(" \"{}\"", key) : " after the passphrase",
          input_ ? "" : ", pace, pkt_size");
    }
  }

  void settle_host() {
    const bool srt_caller = url_.transport == Transport::kSrt && !url_.listener;
    if (srt_caller && url_.host.empty()) fail("an SRT caller needs a host to call");
    // A port without a password stays on this machine unless the URL says otherwise.
    if (url_.host.empty()) url_.host = url_.passphrase.empty() ? "127.0.0.1" : "0.0.0.0";
  }

  bool input_;
  std::filesystem::path folder_;
  StreamUrl url_;
};

tl::expected<StreamUrl, std::string> parse(std::string_view text, Direction direction,
                                           const std::filesystem::path& folder) {
  try {
    return Parser(direction, folder).parse(text);
  } catch (const std::invalid_argument& error) {
    return tl::unexpected(std::string(error.what()));
  }
}

}  // namespace

tl::expected<StreamUrl, std::string> parse_input_url(std::string_view url,
                                                     const std::filesystem::path& folder) {
  return parse(url, Direction::kIn, folder);
}

tl::expected<StreamUrl, std::string> parse_output_url(std::string_view url,
                                                      const std::filesystem::path& folder) {
  return parse(url, Direction::kOut, folder);
}

}  // namespace lockstep
