#include "app/program/stuck_node.h"

#include <fmt/core.h>
#include <sysexits.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <span>
#include <tuple>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr std::string_view kMessage =
    "a thread that carries feeds is stuck, so the node ends itself";

template <class... Values>
std::string_view print_into(std::span<char> buffer, fmt::format_string<Values...> form,
                            Values&&... values) {
  return {
      buffer.data(),
      fmt::format_to_n(buffer.data(), buffer.size(), form, std::forward<Values>(values)...).out};
}

}  // namespace

// The thread may have been stopped inside malloc, so this cannot use the Log or its formats.
void end_stuck_node(std::string_view stack) {
  const Duration now = utc_now().time_since_epoch();
  const auto day = std::chrono::floor<std::chrono::days>(now);
  const std::chrono::year_month_day date(std::chrono::sys_days{day});
  const Duration clock = now - day;
  std::array<char, 32> time_buffer{};
  const std::string_view time =
      print_into(time_buffer, "{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", int{date.year()},
                 unsigned{date.month()}, unsigned{date.day()}, clock / 1h, clock / 1min % 60,
                 clock / 1s % 60, clock / 1ms % 1000);
  std::array<char, PIPE_BUF> buffer{};
  const std::string_view line =
      isatty(STDERR_FILENO) != 0
          ? print_into(buffer, "{} error   stuck: {} stack=\"{}\"\n", time, kMessage, stack)
          : print_into(buffer,
                       R"({{"event": "stuck", "stack": "{}", "time": "{}", "level": "error", )"
                       R"("message": "{}"}})"
                       "\n",
                       stack, time, kMessage);
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
  _exit(EX_SOFTWARE);
}

}  // namespace lockstep
