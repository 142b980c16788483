#pragma once

// The options of a URL, for stream_url.cpp and the file of each transport. Every option that
// ffmpeg, srt-live-transmit or librist documents either has its documented effect, or is refused by
// name. journal/url-options.md goes through their lists. All of these throw std::invalid_argument.

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <climits>
#include <span>
#include <stdexcept>

#include "os/io/stream_url.h"

namespace lockstep::io::url_options {

template <class... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw std::invalid_argument(fmt::format(format, std::forward<Args>(args)...));
}

inline bool is_one_of(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

/// What comes before the first `mark` and what comes after it, which is empty without one.
inline std::pair<std::string_view, std::string_view> split(std::string_view text, char mark) {
  const size_t at = text.find(mark);
  if (at == std::string_view::npos) return {text, {}};
  return {text.substr(0, at), text.substr(at + 1)};
}

inline std::optional<std::int64_t> to_int(std::string_view text) {
  std::int64_t value = 0;
  const bool is_hex = text.starts_with("0x");
  const auto [end, error] =
      std::from_chars(text.begin() + (is_hex ? 2 : 0), text.end(), value, is_hex ? 16 : 10);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

inline std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(letter & 0xff));
  return lower;
}

inline std::string unbracketed(std::string_view host) {
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  return std::string(bracketed ? host.substr(1, host.size() - 2) : host);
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

  /// ffmpeg writes -1 for "as the library likes".
  [[nodiscard]] bool is_default() const { return value == "-1"; }

  /// For a switch of another program that can only be one way here.
  void require(bool on, std::string_view reason) const {
    if (!is_default() && flag() != on) fail("{} must be {}: {}", key, on ? 1 : 0, reason);
  }

  /// Raises `least` to this many units. A buffer's size never lowers ours.
  void raise(int& least, std::int64_t unit = 1) const {
    if (is_default()) return;
    const auto count = number<std::int64_t>(0, INT_MAX);
    least = static_cast<int>(std::clamp<std::int64_t>(count * unit, least, INT_MAX));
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

  [[nodiscard]] Duration lateness() const {
    const std::optional<double> ms = milliseconds();
    // Less would change nothing, and late=1 is more likely meant as a switch.
    if (!ms || !(*ms == 0 || (*ms >= 8 && *ms <= 1000))) {
      fail("late must be a time from 8ms to 1s, as in late=40ms");
    }
    return from_ms(*ms);
  }
};

/// `known` lists what the URL could have instead.
[[noreturn]] inline void fail_unknown(const StreamUrl& url, std::string_view key,
                                      std::string_view known) {
  // After a passphrase, what looks like an option may be the rest of it.
  if (url.passphrase.empty()) fail("unknown option \"{}\"; use {}", key, known);
  fail("unknown option after the passphrase; use {} (and write an & in a value as %26)", known);
}

// These take the options that are not common to all transports.

void read_udp_options(StreamUrl& url, std::span<const Option> options);
void read_srt_options(StreamUrl& url, std::span<const Option> options);
void read_rist_options(StreamUrl& url, std::span<const Option> options);

/// Once the URL's host is settled.
void check_rist(const StreamUrl& url);

}  // namespace lockstep::io::url_options
