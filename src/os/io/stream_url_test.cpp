#include "os/io/stream_url.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::_;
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

TEST(StreamUrl, AnyOutputCanSelectAProgramAndLanguages) {
  for (const std::string place : {"rtp://127.0.0.1:6000", "srt://:9000", "match.ts", "-"}) {
    EXPECT_EQ(output(place + "?program=2&audio=ENG,fre,fra").selection,
              (TrackSelection{2, {"eng", "fra"}}));
    EXPECT_FALSE(parse_input_url(place + "?program=2"));
    for (const char* wrong : {"?program=0", "?program=65536", "?program=1&program=2", "?audio=",
                              "?audio=en", "?audio=eng,", "?audio=e1g", "?audio=eng&audio=fra"})
      EXPECT_FALSE(parse_output_url(place + wrong)) << place << wrong;
  }
}

TEST(StreamUrl, APortWithoutAPasswordStaysOnLoopback) {
  EXPECT_EQ(input("udp://:5000").host, "127.0.0.1");
  EXPECT_EQ(input("udp://0.0.0.0:5000?open=1").host, "0.0.0.0");
  EXPECT_EQ(input("srt://:9000").host, "127.0.0.1");
  EXPECT_EQ(output("srt://:9000").host, "127.0.0.1");
  EXPECT_EQ(input("srt://:9000?passphrase=0123456789").host, "0.0.0.0");
}

TEST(StreamUrl, APortOnEveryAddressNeedsAGuardOrTheOption) {
  for (const std::string text : {"udp://0.0.0.0:5000?", "rtp://@[::]:5000?", "udp://0:5000?",
                                 "udp://:5000?localaddr=0.0.0.0&", "udp://:5000?interface=eth0&",
                                 "srt://0.0.0.0:9000?streamid=a&", "rist://@0.0.0.0:9000?"}) {
    EXPECT_THAT(parse_input_url(text).error(), HasSubstr("open=1")) << text;
    EXPECT_TRUE(parse_input_url(text + "open=1")) << text;
  }
  EXPECT_THAT(parse_output_url("srt://[::]:9000").error(), HasSubstr("could take the feed"));
  EXPECT_EQ(input("rtp://192.0.2.1@:5000").host, "0.0.0.0");
  EXPECT_EQ(input("rist://@:9000").host, "127.0.0.1");
  EXPECT_EQ(input("rist://@:9000?secret=x").host, "0.0.0.0");
}

TEST(StreamUrl, AListenerBindsItsLocalAddress) {
  for (const char* text : {"udp://@:5000?localaddr=192.0.2.9", "srt://:9000?adapter=192.0.2.9",
                           "udp://0.0.0.0:5000?localaddr=192.0.2.9"}) {
    EXPECT_EQ(input(text).host, "192.0.2.9") << text;
  }
}

TEST(StreamUrl, AnAddressThatCannotBeRightIsRefusedBeforeItIsTried) {
  for (const char* text :
       {"udp://239.1.1:5000", "rtp://192.0.2.256:5000", "srt://239.1.1.1:9000", "decoder.local"}) {
    EXPECT_FALSE(parse_output_url(text)) << text;
  }
  EXPECT_THAT(output("match.mp4").caution, HasSubstr("always a transport stream"));
}

TEST(StreamUrl, TakesFfmpegsDefaultsAndGstreamersNames) {
  const StreamUrl srt = output(
      "srt://192.0.2.1:9000?pbkeylen=-1&latency=-1&payload_size=-1&wait-for-connection=false");
  EXPECT_EQ(srt.latency, output("srt://192.0.2.1:9000").latency);
  EXPECT_EQ(input("rtp://239.1.1.1:5000?multicast-iface=eth1&max_delay=500000").interface, "eth1");
}

TEST(StreamUrl, TakesOtherProgramsTuningAndKeepsWhatMatters) {
  const StreamUrl srt = input(
      "SRT://:9000?rcvbuf=12058624&ffs=25600&timeout=5000000&smoother=live&pbkeylen=0&"
      "rcvlatency=1.5s&peerlatency=200&maxbw=-1&oheadbw=-1&tlpktdrop=true&iptos=0xb8");
  EXPECT_EQ(srt.latency, 1500ms);
  EXPECT_THAT(
      srt.srt_tunings,
      testing::ElementsAre(testing::Pair(_, -1), testing::Pair(_, 5'000'000), testing::Pair(_, 1)));
  EXPECT_EQ(std::tuple(srt.tos, srt.srt_least_packets, srt.srt_back_latency),
            std::tuple(0xb8, 25'600, 200ms));
  const StreamUrl udp =
      output("udp://192.0.2.1:6000?bitrate=9000000&dscp=46&localport=7&connect=1");
  EXPECT_EQ(std::tuple(udp.paced, udp.tos, udp.local_port), std::tuple(true, 0xb8, 7));
}

TEST(StreamUrl, SaysWhenToolsWouldReadAPassphraseDifferently) {
  EXPECT_EQ(input("srt://:9000?passphrase=correct+horse").passphrase, "correct+horse");
  for (const std::string passphrase : {"correct+horse", "correct%20horse", "hundred-100%"}) {
    EXPECT_THAT(input("srt://:9000?passphrase=" + passphrase).caution, HasSubstr("+ or a %"));
  }
  EXPECT_EQ(input("srt://:9000?passphrase=correct-horse").caution, "");
}

TEST(StreamUrl, AMistypedAddressIsNoRecording) {
  for (const char* text :
       {"udp//127.0.0.1:6000", "srt//host", "UDP:127.0.0.1:6000", "239.1.1.1", "239.1.1.1.6000",
        "udp;//host:6000", "udp/239.1.1.1:6000", "@239.1.1.1:6000", ":6000", "6000", "localhost",
        "decoder.example.net", "udp 10.0.0.1 6000", " udp://host:6000", "http://host/live.ts",
        "//host:6000", "udp:\\\\host:6000", "rist:host:9000"}) {
    EXPECT_FALSE(parse_output_url(text)) << text;
  }
  for (const char* text : {"match", "udp.ts", "srt/match.ts", "10.0.0.1.ts", "final 20:45.ts",
                           "./239.1.1.1", "/run/feed:1", "file:6000", "pipe", "out.fifo"}) {
    EXPECT_EQ(output(text).transport, Transport::kFile) << text;
  }
}

TEST(StreamUrl, ReadsRistAsItsToolsSpellIt) {
  const StreamUrl url = input("rist://@192.0.2.9:9000?secret=horse&aes-type=256&buffer=400");
  EXPECT_EQ(std::tuple(url.name, url.listener, url.passphrase, url.key_bytes, url.latency),
            std::tuple("rist://@192.0.2.9:9000", true, "horse", 32, 400ms));
  EXPECT_FALSE(input("rist://192.0.2.9:9000").listener);
  EXPECT_EQ(input("rist://192.0.2.9:9000?buffer=20000").latency, 20s);
  EXPECT_TRUE(input("rist://@192.0.2.9:9000?profile=simple").rist_simple);
}

TEST(StreamUrl, AnOutputIsShiftedByItsOffsetAndAheadByItsBuffer) {
  EXPECT_EQ(output("rtp://:6000?offset=+0.5s").shift(), 500ms);
  EXPECT_EQ(output("srt://:9000?offset=-40&ahead=1").shift(), -160ms);
  EXPECT_EQ(output("rist://@:9000?ahead=1&buffer=200").shift(), -200ms);
  for (const std::string offset : {"", "soon", "nan", "1s", "-6s", "4us"}) {
    EXPECT_THAT(parse_output_url("udp://:6000?offset=" + offset).error(), HasSubstr("-40ms"));
  }
  EXPECT_THAT(parse_output_url("udp://:6000?ahead=1").error(), HasSubstr("offset=-50ms"));
}

TEST(StreamUrl, OnlyAnOutputThatIsTimedByTheWriteAsksForLateFrames) {
  EXPECT_EQ(output("udp://:6000").takes_late, 0s);
  EXPECT_EQ(output("rtp://:6000?late=40ms").takes_late, 40ms);
  for (const std::string late : {"-1ms", "2s", "nan", "yes", ""})
    EXPECT_THAT(parse_output_url("udp://:6000?late=" + late).error(), HasSubstr("late=40ms"));
  EXPECT_THAT(parse_output_url("srt://:6000?late=40ms").error(), HasSubstr("anyway"));
  EXPECT_FALSE(parse_input_url("udp://127.0.0.1:5000?late=40ms"));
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

TEST(StreamUrl, ReadsFecAsFfmpegAndDecodersSpellIt) {
  for (const std::string fec : {"prompeg=l=10:d=5", "prompeg=d=5:l=10", "prompeg=l=10", "10x5"}) {
    EXPECT_EQ(output("rtp://:6000?fec=" + fec).fec, (fec::Matrix{10, 5})) << fec;
  }
  EXPECT_EQ(output("rtp://:6000?row_fec=0&fec=1x20").fec, (fec::Matrix{1, 20, false}));
  EXPECT_EQ(input("rtp://:5000?fec=1&latency=300").fec_delay, 300ms);
  EXPECT_FALSE(output("rtp://:6000?fec=0").fec);
  EXPECT_EQ(output("rtp://:6000?fec=1").offload, false);
  for (const char* text :
       {"rtp://:6000?fec=3x5", "rtp://:6000?fec=11x10", "rtp://:6000?fec=5x3", "udp://:6000?fec=1",
        "rtp://:6000?fec=raptor", "rtp://:65532?fec=1", "rtp://:6000?row_fec=0"}) {
    EXPECT_THAT(parse_output_url(text).error(), HasSubstr("fec")) << text;
  }
  EXPECT_TRUE(input("rtp://:5000?fec=1").may_collide(input("udp://:5004")));
  EXPECT_TRUE(output("udp://:6002").mixes_with(output("rtp://:6000?fec=1")));
  EXPECT_FALSE(output("udp://:6004").mixes_with(output("rtp://:6000?fec=1&row_fec=0")));
}

TEST(StreamUrl, KeepsEachOfLibristsTuningOptions) {
  const StreamUrl url = input(
      "rist://@:9000?buffer-min=1500&bandwidth=9000&return-bandwidth=50&reorder-buffer=70&"
      "rtt-min=20&rtt-max=300&max-retries=9&min-retries=3&congestion-control=2&timing-mode=1&"
      "session-timeout=60000&keepalive-interval=500&virt-src-port=33&virt-dst-port=2000&"
      "key-rotation=500&weight=5&verbose-level=6&multiplex-mode=-1&fifo_size=16384");
  EXPECT_EQ(url.rist, (rist::Tuning{9000, 50, 70ms, 20ms, 300ms, 9, 2, 3, true, 60s, 500ms, 33,
                                    2000, 500, true}));
  EXPECT_EQ(std::tuple(url.latency, url.least_socket_bytes), std::tuple(1500ms, 16'384 * 1316));
}

TEST(StreamUrl, KeepsEachOfTheUdpOptionsOfOtherPrograms) {
  const StreamUrl url = input(
      "udp://:5000?fifo_size=1000000&buffer_size=65536&overrun_nonfatal=1&reuse=1&timeout=2000000&"
      "listen=1&connect=0&multicast=0&max_delay=500000&reorder_queue_size=500&rtcp_port=-1");
  EXPECT_EQ(std::tuple(url.least_socket_bytes, url.shares_port, url.silence_fails_after),
            std::tuple(188'000'000, true, 2s));
  const StreamUrl out =
      output("udp://239.1.1.1:6000?broadcast=0&mcloop=0&multicast=1&burst_bits=9");
  EXPECT_FALSE(out.may_broadcast || out.loops_back);
}

TEST(StreamUrl, RefusesByNameEachOptionThatWouldNotHaveItsEffect) {
  const std::map<std::string, std::vector<std::string>> refused{
      {"rist://@:9000?secret=x&",
       {"timing-mode=2", "verbose-level=100", "log_level=7", "username=a", "password=a",
        "compression=1", "multiplex-mode=2", "virt-dst-port=1969", "overrun_nonfatal=0",
        "weight=5,rist://b:1", "rtt=soon", "max-retries=-4", "congestion-control=3"}},
      {"rtp://:5000?",
       {"overrun_nonfatal=0", "connect=1", "listen=0", "write_to_source=1", "rtcpport=5001",
        "localrtcpport=5001", "max_delay=0", "reorder_queue_size=0", "block=192.0.2.1",
        "udplite_coverage=8", "buffer_size=big", "timeout=soon"}},
      {"srt://:9000?passphrase=0123456789&",
       {"groupconnect=1", "groupminstabletimeo=60", "cryptomode=2", "maxrexmitbw=1", "tsbpd=0"}}};
  for (const auto& [start, options] : refused) {
    for (const std::string& option : options) {
      const auto url = parse_input_url(start + option);
      ASSERT_FALSE(url) << option;
      EXPECT_THAT(url.error(), HasSubstr(option.substr(0, option.find('='))));
    }
  }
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
      {"srt://:9000?latency=21s", "under 20 s"},
      {"srt://:9000?transtype=file", "must be live"},
      {"srt://:9000?packetfilter=fec,col:10", "fec,cols:10"},
      {"srt://:9000?packetfilter=fec,cols:10,layout:stairs", "fec,cols:10"},
      {"srt://:9000?packetfilter=fec,cols:10&pkt_size=1456", "refuses this pkt_size"},
      {"srt://:9000?kmrefreshrate=1000&kmpreannounce=900", "refuses this kmpreannounce"},
      {"srt://:9000?oheadbw=50", "maxbw=0"},
      {"srt://:9000?listen_timeout=5000000", "remove listen_timeout"},
      {"srt://:9000?localport=9002", "only the port in its address"},
      {"rist://@:9000?buffer=0", "1 ms to 30 s"},
      {"rist://@:9001?profile=simple", "even port"},
      {"rist://@:9000?profile=simple&secret=x", "cannot encrypt"},
      {"rist://:9000", "needs a host"},
      {"clip.ts?loop=maybe", "1 or 0"}};
  for (const auto& [text, cure] : mistakes) {
    const auto url = parse_input_url(text);
    ASSERT_FALSE(url) << text;
    EXPECT_THAT(url.error(), HasSubstr(cure));
    EXPECT_THAT(url.error(), Not(HasSubstr("secret")));
  }
}

TEST(StreamUrl, RefusesWhatTheSimpleProfileOfRistCannotDo) {
  EXPECT_THAT(parse_output_url("rist://@127.0.0.1:9000?profile=simple").error(),
              HasSubstr("the sender calls"));
  EXPECT_THAT(parse_input_url("rist://127.0.0.1:9000?profile=simple").error(),
              HasSubstr("the sender calls"));
  EXPECT_THAT(parse_output_url("rist://[::1]:9000?profile=simple").error(), HasSubstr("IPv6"));
}

}  // namespace
}  // namespace lockstep
