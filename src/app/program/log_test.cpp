#include "app/program/log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "app/program/log_format.h"

namespace lockstep {
namespace {

constexpr LocalTime kStart{};

LogEntry warning(std::string_view name, std::string message = "") {
  return {.event = {.severity = Severity::kWarning, .name = name, .message = std::move(message)}};
}

std::vector<Event> pop_all(LogQueue& queue, LocalTime now) {
  std::vector<Event> events;
  while (const auto entry = queue.pop(now)) events.push_back(entry->event);
  return events;
}

TEST(LogQueue, SumsARepeatedWarningOnceASecond) {
  LogQueue queue;
  for (int i = 0; i < 1000; ++i) queue.push(kStart, warning("junk"));
  EXPECT_EQ(pop_all(queue, kStart).size(), 1);
  EXPECT_EQ(queue.next_wake(), kStart + 1s);

  const std::vector<Event> sum = pop_all(queue, kStart + 1s);
  ASSERT_EQ(sum.size(), 1);
  EXPECT_EQ(*sum[0].field<std::uint64_t>("repeats"), 999);
  EXPECT_TRUE(pop_all(queue, kStart + 2s).empty());
  EXPECT_EQ(queue.next_wake(), kNever);
}

TEST(LogQueue, KeepsAFewWordingsApartButNotThousands) {
  LogQueue queue;
  for (int i = 0; i < 1000; ++i) queue.push(kStart, warning("output", std::to_string(i)));
  EXPECT_EQ(pop_all(queue, kStart).size(), 8);
}

TEST(LogQueue, KeepsEveryGapWhileOtherLinesOverflow) {
  LogQueue queue;
  for (size_t i = 0; i < LogQueue::kMaxLines + 5; ++i) queue.push(kStart, {.event = {.name = "x"}});
  for (int i = 0; i < 10'000; ++i) queue.push(kStart, warning("gap"));
  const std::vector<Event> events = pop_all(queue, kStart);
  EXPECT_EQ(std::ranges::count(events, "gap", &Event::name), 10'000);
  EXPECT_EQ(*events.back().field<std::uint64_t>("lines"), 5);
}

TEST(LogFormat, AnyBytesStayInsideOneLine) {
  LogEntry entry = warning("gap", "a\n\"b\" \x1b[2J \xff");
  entry.date = UtcTime{1'800'000'000'123ms};
  entry.event.fields = {{"first", std::uint64_t{7}}, {"cause", "x\ny"}};

  const std::string line = format_json(entry);
  EXPECT_THAT(line, testing::StartsWith(R"({"event": "gap", "first": 7, "cause": "x\ny")"));
  EXPECT_EQ(nlohmann::json::parse(line)["time"], "2027-01-15T08:00:00.123Z");
  EXPECT_EQ(line.find('\n'), line.size() - 1);

  const std::string text = format_text(entry);
  EXPECT_EQ(text.find_first_of("\n\x1b"), text.size() - 1);
}

TEST(Log, APipeThatNobodyReadsHoldsNobodyUp) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  // Both stay open, since the log's thread is left in its write.
  {
    Log log(ends[1]);
    for (int i = 0; i < 10'000; ++i) log.report(warning("gap").event);
  }
  std::string start(15, ' ');
  ASSERT_EQ(read(ends[0], start.data(), start.size()), start.size());
  EXPECT_EQ(start, R"({"event": "gap")");
}

}  // namespace
}  // namespace lockstep
