// Genuine requests, URLs, values and lines of the record, with some of their words replaced.

#include <array>
#include <string>

#include "app/config/units.h"
#include "app/record/as_run_line.h"
#include "app/viewers/target.h"
#include "core/base/utc_text.h"
#include "core/hls/playlist.h"
#include "os/http/request_parser.h"
#include "os/io/receiver_note.h"
#include "os/net/socket_address.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

using Texts = std::initializer_list<std::string_view>;

constexpr auto kWords = std::to_array<std::string_view>({"",
                                                         "0",
                                                         "-1",
                                                         "65536",
                                                         "4294967296",
                                                         "9223372036854775807",
                                                         "-9223372036854775808",
                                                         "1e308",
                                                         "0.0000000001",
                                                         "nan",
                                                         "inf",
                                                         "null",
                                                         "[]",
                                                         "%",
                                                         "%00",
                                                         "%zz",
                                                         "..",
                                                         "\xff",
                                                         "ms",
                                                         "h",
                                                         "M",
                                                         "chunked",
                                                         "fec",
                                                         "offset",
                                                         "latency",
                                                         "buffer",
                                                         "pkt_size",
                                                         "timeout",
                                                         "ttl",
                                                         "maxbw"});

/// One of `samples`. Whole words change, so the marks between them keep its form.
std::string take_text(Reader& script, Texts samples) {
  std::string text(pick(script, samples));
  const auto is_in_word = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  for (int edits = script.take<std::uint8_t>() % 4; edits > 0; --edits) {
    size_t from = script.take<std::uint16_t>() % (text.size() + 1);
    size_t to = from;
    while (from > 0 && is_in_word(text[from - 1])) --from;
    while (to < text.size() && is_in_word(text[to])) ++to;
    const auto how = script.take<std::uint8_t>();
    const std::string word(how % 4 == 0 ? text_of(script.raw(how / 16)) : pick(script, kWords));
    text.replace(from, how % 4 == 1 ? 0 : to - from, word);
  }
  return text;
}

void read_request(Reader script) {
  const std::string text = take_text(
      script, {"GET /token/feeds/main/7-12.3.ts?_HLS_msn=12&a=%41+b HTTP/1.1\r\nHost: a\r\n\r\n",
               "HEAD /programmes/a/live.m3u8 HTTP/1.0\r\nAuthorization: Bearer a~1~b\r\n\r\n",
               "POST /a HTTP/1.1\r\nContent-Length: 4\r\nConnection: close\r\n\r\nbodyGET",
               "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"});
  HttpRequest request;
  const ParsedRequest parsed = parse_request(text, request);
  if (parsed.state != ParsedRequest::State::kWhole) return;
  require(parsed.size > 0 && parsed.size <= text.size(), "a request takes some of the input");
  std::ignore = request.parameter("a");
  std::ignore = MediaName::parse(ViewerTarget::of(request).file);
}

void read_url(Reader script) {
  const std::string text = take_text(
      script, {"udp://127.0.0.1:5000?pkt_size=1316&ttl=4&buffer_size=65536&timeout=1000000",
               "rtp://10.0.0.1@239.1.1.1:5000?fec=1&interface=red",
               "rtp://[::1]:6000?fec=10x5&pace=1&offset=-50ms",
               "srt://:9000?passphrase=correct-horse-battery&latency=120000&maxbw=1000000",
               "srt://host:9000?mode=caller&streamid=a%20b&pbkeylen=16&mss=1400",
               "rist://@127.0.0.1:5000?buffer=1000&secret=abc&aes-type=128&rtt-min=50"});
  std::ignore = parse_input_url(text);
  const auto url = parse_output_url(text);
  if (!url) return;
  Bytes stored = to_stored({{.feed = "main", .url = *url, .sequence = 7}});
  require(receiver_notes_in(stored).size() == 1, "a stored note opens");
  mutate(script, stored);
  std::ignore = receiver_notes_in(stored);
  std::ignore = output_names_in(stored);
  std::ignore = channel_leads_in(stored);
}

void read_values(Reader script) {
  const std::string text =
      take_text(script, {"1.5 s", "1200ms", "30m", "8.5 Mbps", "[::1]:4000", "10.0.0.1:80",
                         "2027-06-14T19:00:00.25Z", "7-12.3.ts"});
  std::ignore = parse_duration(text);
  std::ignore = parse_bit_rate(text);
  std::ignore = Address::parse(text);
  std::ignore = HostPort::parse(text);
  std::ignore = parse_utc(text);
  std::ignore = MediaName::parse(text);
}

void read_record(Reader script) {
  const std::string text = take_text(
      script, {R"({"feed":"main","site":"oslo","role":"edge","boot":26,"n":10,"kind":"gap",)"
               R"("from_us":1799215632346971,"us":3080057,"epoch":13,"first":272,"last":348,)"
               R"("frames":77,"spoiled_us":30,"timeline":16,"offset_us":17,"subject":"late"})"});
  if (const auto entry = parse_as_run_line(text)) std::ignore = as_run_line(*entry);
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace lockstep::fuzz;
  for (const auto read : {read_request, read_url, read_values, read_record})
    read(lockstep::Reader({data, size}));
  return 0;
}
