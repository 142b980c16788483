#include "os/io/stream_url.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::Not;

StreamUrl input(std::string_view text) { return parse_input_url(text, "/etc/feed").value(); }
StreamUrl output(std::string_view text) { return parse_output_url(text, "/etc/feed").value(); }

TEST(StreamUrl, ReadsMulticastAsEachToolSpellsIt) {
  for (const char* text : {"udp://192.0.2.1@232.1.1.1:5000?interface=192.0.2.9",
                           "udp://232.1.1.1:5000?sources=192.0.2.1&localaddr=192.0.2.9&reuse=1",
                           "udp://@232.1.1.1:5000/?source=192.0.2.1&adapter=192.0.2.9"}) {
    const StreamUrl url = input(text);
    EXPECT_EQ(std::tuple(url.host, url.port, url.sender, url.interface),
              std::tuple("232.1.1.1", 5000, "192.0.2.1", "192.0.2.9"));
  }
  EXPECT_EQ(input("rtp://[2001:db8::1]@[ff3e::1]:5000").sender, "2001:db8::1");
}

TEST(StreamUrl, APortWithoutAPasswordStaysOnLoopback) {
  EXPECT_EQ(input("udp://:5000").host, "127.0.0.1");
  EXPECT_EQ(input("udp://0.0.0.0:5000").host, "0.0.0.0");
  EXPECT_EQ(input("srt://:9000").host, "127.0.0.1");
  EXPECT_EQ(output("srt://:9000").host, "127.0.0.1");
  EXPECT_EQ(input("srt://:9000?passphrase=0123456789").host, "0.0.0.0");
}

TEST(StreamUrl, ReadsSrtAndKeepsItsSecretsOutOfTheName) {
  const StreamUrl url =
      output("srt://cdn.example:9000?passphrase=open%26sesame&streamid=#!::r=a,m=publish");
  EXPECT_EQ(url.name, "srt://cdn.example:9000");
  EXPECT_EQ(url.passphrase, "open&sesame");
  EXPECT_EQ(url.stream_id, "#!::r=a,m=publish");
  EXPECT_FALSE(url.listener);
  EXPECT_TRUE(input("srt://192.0.2.1:9000?mode=listener").listener);
  for (const std::string latency : {"200", "200ms", "200000"}) {
    EXPECT_EQ(input("srt://:9000?latency=" + latency).latency, 200ms);
  }
}

TEST(StreamUrl, ReadsFilesAndStandardStreams) {
  EXPECT_EQ(input("match 1.ts").path, "/etc/feed/match 1.ts");
  EXPECT_EQ(output("file:///tmp/a%20b.ts").path, "/tmp/a b.ts");
  EXPECT_TRUE(input("file:clip.ts?loop=1").loop);
  for (const char* text : {"-", "pipe:", "pipe:1", "file://con"}) {
    EXPECT_EQ(output(text).transport, Transport::kStandardStream);
  }
}

TEST(StreamUrl, AnOutputSendsWholePackets) {
  EXPECT_EQ(output("udp://127.0.0.1:6000?pkt_size=1472&pace=1").datagram_bytes, 1316);
}

TEST(StreamUrl, AMistakeNamesItsCure) {
  const std::map<std::string, std::string> mistakes{
      {"", "give a file's path"},
      {"127.0.0.1:5000", "udp://HOST:PORT"},
      {"rtmp://example.net/live", "srt://HOST:PORT"},
      {"udp:/127.0.0.1:5000", "udp://HOST:PORT"},
      {"udp://127.0.0.1", "a port from 1 to 65535"},
      {"udp://127.0.0.1:70000", "a port from 1 to 65535"},
      {"udp://::1:5000", "[::1]"},
      {"udp://127.0.0.1:5000?pace=1", "unknown option \"pace\""},
      {"srt://:9000?mode=caller", "needs a host"},
      {"srt://:9000?mode=rendezvous", "listener or caller"},
      {"srt://:9000?latency=fast", "120ms"},
      {"srt://:9000?passphrase=secret", "10 to 79"},
      {"srt://:9000?passphrase=0123456789&secret", "%26"},
      {"srt://:9000&passphrase=secretsecret", "srt://HOST:PORT"},
      {"clip.ts?loop=maybe", "1 or 0"}};
  for (const auto& [text, cure] : mistakes) {
    const auto url = parse_input_url(text);
    ASSERT_FALSE(url) << text;
    EXPECT_THAT(url.error(), HasSubstr(cure));
    EXPECT_THAT(url.error(), Not(HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace lockstep
