#pragma once

// The core writes no log. It reports events, which the program prints, telemetry passes on and
// tests read.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace lockstep {

enum class Severity : std::uint8_t { kInfo, kWarning, kError };

/// Something that the operator may want to know; one line of the log.
struct Event {
  using Value = std::variant<std::int64_t, std::uint64_t, double, std::string>;

  Severity severity = Severity::kInfo;
  /// A string literal, such as "gap".
  std::string_view name;
  /// In plain words.
  std::string message;
  /// The keys are string literals.
  std::vector<std::pair<std::string_view, Value>> fields;

  template <class T>
  [[nodiscard]] const T* field(std::string_view key) const {
    for (const auto& [field_key, value] : fields) {
      if (field_key == key) return std::get_if<T>(&value);
    }
    return nullptr;
  }
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  /// Never blocks.
  virtual void report(Event event) = 0;
};

}  // namespace lockstep
