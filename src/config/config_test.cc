#include "config/config.h"

#include <gmock/gmock.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "tenure/async_client.h"

namespace tenure {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

std::string error_in(std::string_view text) {
  const Result<Config> config = parse_config(text, "f");
  return config ? "no error" : config.error();
}

std::string sample() {
  std::stringstream text;
  text << std::ifstream(SAMPLE).rdbuf();
  return text.str();
}

TEST(Config, ReadsKeysAndSections) {
  const Result<Config> config = parse_config(
      "disks = ['/a', 'nbd://b', '/c']\nname = 'é\"'\nhost_id = 7\n[watchdog]\ndevice = '/w'", "f");
  ASSERT_TRUE(config) << config.error();
  EXPECT_THAT(config->disks, ElementsAre("/a", "nbd://b", "/c"));
  EXPECT_EQ(config->name, "é\"");
  EXPECT_EQ(config->host_id, 7);
  EXPECT_EQ(config->watchdog_device, "/w");
}

TEST(Config, RefusesAPathWithACharacterThatCannotBeSeen) {
  for (const std::string letter : {"\u200b", "\u00a0", "\u00ad", "\ufeff", "\u200e"}) {
    for (const std::string& path : {"/dev/b" + letter, "/dev/" + letter + "b"}) {
      EXPECT_THAT(error_in("disks = ['/a', '" + path + "', '/c']"), HasSubstr("cannot be seen"));
      EXPECT_THAT(error_in("socket = '" + path + "'"), HasSubstr("cannot be seen"));
      EXPECT_THAT(error_in("[image_disks]\n'" + path + "' = [0]"), HasSubstr("cannot be seen"));
    }
    EXPECT_THAT(error_in("disks = ['" + letter + "nbd://a']"), HasSubstr("cannot be seen"));
  }
  EXPECT_THAT(error_in("[image_names]\n'/pool ' = 'a'"), HasSubstr("ends with a blank"));
  EXPECT_EQ(error_in("disks = ['/my disks/é']"), "no error");
}

TEST(Config, ASuccessorKeepsEveryImagesName) {
  const Result<Config> config =
      parse_config("[image_names]\n'/a\u00a0b' = 'a'\n'/b' = 'b'", "f", BadKeys::kSkip);
  ASSERT_TRUE(config);
  EXPECT_EQ(config->image_disks.names.size(), 2);
}

TEST(Config, TakesFilesAsPeopleTypeThem) {
  const Result<Config> plain = parse_config("disks = ['/a']\nwatchdog.device = '/w'\n", "f");
  ASSERT_TRUE(plain);
  EXPECT_EQ(parse_config("\xef\xbb\xbf\r\n\tdisks=[ # One.\r\n \"/a\" ,\r\n]  \r\n\r\n"
                         "[ watchdog ]\r\n  device = \"/w\"",
                         "f"),
            plain);
  EXPECT_EQ(parse_config("disks = '/a'\nwatchdog = {device = '/w'}\nlog_level = 'INFO'", "f"),
            plain);
}

TEST(Config, AnErrorNamesTheLineAndTheCause) {
  EXPECT_THAT(error_in("\ndisk = []"), StartsWith("f:2: unknown key \"disk\". The keys are disks"));
  EXPECT_THAT(error_in("\n\n[watchdgo]"), StartsWith("f:3: unknown key \"watchdgo\""));
  EXPECT_THAT(error_in("[watchdog]\ndisks = []"), HasSubstr("Move it above the first [section]"));
  EXPECT_THAT(error_in("device = '/w'"), HasSubstr("Move it under [watchdog]"));
  EXPECT_THAT(error_in("watchdog = '/w'"), StartsWith("f:1: watchdog is a section"));
  EXPECT_THAT(error_in("name = 'a'\nname = 'b'"), StartsWith("f:2: "));
  EXPECT_THAT(error_in("\nname = host"), AllOf(StartsWith("f:2: "), HasSubstr("straight quotes")));
  EXPECT_THAT(error_in("disks = '/a, /b, /c'"), StartsWith("f:1: disks must be a list"));
  EXPECT_EQ(error_in("name = 3"), "f:1: name must be text in quotes");
  EXPECT_EQ(error_in("name = \"a\\u0000\""), "f:1: name must not contain a NUL");
  EXPECT_EQ(error_in("host_id = '3'"), "f:1: host_id must be a whole number, without quotes");
  EXPECT_EQ(error_in("host_id = 4294967297"), "f:1: host_id cannot be 4294967297");
  EXPECT_THAT(error_in("host_id = 0"), StartsWith("f:1: host_id must be from 1 to"));
  EXPECT_THAT(error_in("log_level = 'loud'"), HasSubstr("one of debug, info, warning, error"));
  EXPECT_EQ(error_in("socket = 's'"), "f:1: socket must be a path that starts with /");
  EXPECT_EQ(error_in("disks = ['/a', '']"), "f:1: disks has an item that must not be empty");
  EXPECT_THAT(error_in("disks = ['sda']"), HasSubstr("\"sda\", which is neither"));
  EXPECT_THAT(error_in("\"\\u001b\" = 1"), HasSubstr("\\x1b"));
}

TEST(Config, ANamedFileMustBeReadableAndShort) {
  EXPECT_EQ(load_config("/dev/null"), Config{});
  EXPECT_THAT(load_config("/no/such").error(), HasSubstr("No such file"));
  EXPECT_THAT(load_config("/").error(), HasSubstr("Is a directory"));
  EXPECT_THAT(load_config("/dev/zero").error(), HasSubstr("longer than 64 KiB"));
}

TEST(Config, TheLibraryHasTheSameDefaultSocket) {
  unsetenv("TENURE_SOCKET");
  EXPECT_EQ(Config{}.socket, default_socket_path());
}

TEST(Config, MatchesTheMapsPatternsByCharacter) {
  const auto matches = [](const std::string& pattern, const std::string& lease) {
    return ImageMap{{{pattern, DiskSet(1)}}}.find(lease, "").has_value();
  };
  EXPECT_TRUE(matches("kund-[åä]*", "kund-äng"));
  EXPECT_FALSE(matches("kund-[åä]*", "kund-øst"));
  EXPECT_TRUE(matches("kund-[!åä]*", "kund-øst"));
  EXPECT_TRUE(matches("vm-?", "vm-å"));
  EXPECT_FALSE(matches("vm-??", "vm-å"));
  EXPECT_TRUE(matches("[α-ω]?-*", "λ語-1"));
  EXPECT_FALSE(matches("[α-ω]?-*", "я語-1"));
  EXPECT_FALSE(matches("語", "本"));
}

TEST(Config, RefusesPatternsThatWouldSilentlyMatchNothing) {
  for (const char* pattern : {"vm-{db,mail}-*", "vm-{1..3}", "vm-{a,{b}}"}) {
    EXPECT_THAT(error_in(fmt::format("[image_disks]\n'{}' = [1]", pattern)), HasSubstr("braces"));
  }
  EXPECT_THAT(error_in("[image_disks]\n'vm-* ' = [1]"), HasSubstr("blank"));
  EXPECT_THAT(error_in("[image_disks]\n' vm-*' = [1]"), HasSubstr("blank"));
  EXPECT_TRUE(parse_config("[image_disks]\n'{uuid},*' = [1]\n'\\{a,b}' = [1]", "f"));
}

TEST(Config, MapsImagesByNameOrPathToAllTheDisksThatMatch) {
  const Result<Config> config = parse_config(
      "[image_disks]\r\n'/dev/a/*' = [0]\r\n\"vm-?\" = [1, 1]\r\n'/dev/a/mirror/*' = [2]", "f");
  ASSERT_TRUE(config) << config.error();
  const ImageMap& map = config->image_disks;
  EXPECT_EQ(map.find("vm-1", ""), DiskSet(0b010));
  EXPECT_EQ(map.find("/dev/a/x", ""), DiskSet(0b001));
  EXPECT_EQ(map.find("key", "/dev/a/mirror/x"), DiskSet(0b101));
  EXPECT_EQ(map.find("vm-10", "/dev/b/x"), std::nullopt);
  EXPECT_TRUE(map.check(3));
  EXPECT_THAT(map.check(1).error(), HasSubstr("not among 0 to 0"));
}

TEST(Config, RefusesAMapThatCouldBeMisread) {
  for (const char* disks : {"[]", "0", "['0']", "[5]", "[-1]", "'none'"}) {
    EXPECT_THAT(error_in(fmt::format("[image_disks]\n\n'vm-*' = {}", disks)),
                HasSubstr(R"("vm-*" on line 3, which needs)"));
  }
  EXPECT_THAT(error_in("[image_disks]\nvm.qcow2 = [0]"), HasSubstr("must be in quotes"));
  EXPECT_THAT(error_in("image_disks = [0]"), HasSubstr("is a section"));
}

TEST(Config, AFolderInTheMapCoversAllThatIsInIt) {
  for (const char* folder : {"/dev/c/", "/dev/c", "/dev/[bc]/"}) {
    const ImageMap map{{{folder, DiskSet(0b100)}}};
    EXPECT_EQ(map.find("/dev/c/vm", ""), DiskSet(0b100)) << folder;
    EXPECT_EQ(map.find("key", "/dev/c/pool/vm"), DiskSet(0b100)) << folder;
    EXPECT_EQ(map.find("/dev/c", ""), DiskSet(0b100)) << folder;
    EXPECT_EQ(map.find("/dev/c2/vm", ""), std::nullopt) << folder;
  }
  EXPECT_EQ((ImageMap{{{"pool/", DiskSet(1)}}}.find("pool/vm", "")), DiskSet(1));
}

TEST(Config, ASocketThatIsAddedAtTheEndIsNotTakenForTheWatchdogs) {
  const std::string line = std::to_string(std::ranges::count(sample(), '\n') + 1);
  for (const char* added : {"socket = '/s'", "  \"socket\"='/s'\r\n"}) {
    EXPECT_THAT(error_in(sample() + added),
                StartsWith("f:" + line + ": socket is under [watchdog]"));
  }
  for (const char* meant : {"watchdog.socket = '/w'", "watchdog = {socket = '/w'}",
                            "socket = '/s'\n[watchdog]\nsocket = '/w'"}) {
    EXPECT_EQ(parse_config(meant, "f").value_or(Config()).watchdog_socket, "/w") << meant;
  }
  EXPECT_THAT(error_in("socket = '/s'\n[watchdog]\nsocket = '/s'"), StartsWith("f:3: "));
  EXPECT_THAT(error_in("[image_disks]\nsocket = '/s'"), HasSubstr("on line 2. Move it above"));
}

TEST(Config, AMistypedListOrPathIsRefusedWithItsLine) {
  for (const char* setting :
       {"disks = ['/a, /b, /c']", "disks = ['/a /b /c']", "disks = ['nbd://a,nbd://b,nbd://c']",
        "disks = '/dev/array-*'", "disks = ['/dev/array-{a,b,c}']", "disks = ['/a ', '/b', '/c']",
        "disks = [' nbd://a']", "disks = ['/a', '/b', '/a']", "disks = ['/a/']",
        "socket = '/run/tenure/'", "watchdog.device = '/dev/watchdog0 '"}) {
    EXPECT_THAT(error_in(fmt::format("\n{}", setting)), StartsWith("f:2: ")) << setting;
  }
  for (const char* pattern :
       {"/a/*, /b/*", "/a/* /b/*", "vm-*, db-*", "vm-*|db-*", "^vm-", "vm-[0-9]+$", "/dev/a/.*"}) {
    EXPECT_THAT(error_in(fmt::format("[image_disks]\n'{}' = [1]", pattern)), HasSubstr("on line 2"))
        << pattern;
  }
  EXPECT_THAT(error_in("timers = 'fast'"), HasSubstr("`tenure format`"));
  EXPECT_EQ(error_in("disks = ['/dev/disk/by-path/ip-[::1]:3260-iscsi-iqn.a,b:c', '/my disk', "
                     "'nbd+unix:///?socket=/s']"),
            "no error");
}

TEST(Config, TheSampleNamesNoDisks) {
  const Result<Config> config = load_config(SAMPLE);
  ASSERT_TRUE(config) << config.error();
  EXPECT_TRUE(config->disks.empty());
}

TEST(Config, RefusesToProtectTheHostsOwnDisks) {
  for (const char* const pattern : {"/dev/*", "/dev/mapper", "/dev/sd*", "/dev/disk/by-id/*"})
    EXPECT_THAT(error_in(fmt::format("protected_devices = ['{}']", pattern)),
                HasSubstr("own disks"));
  EXPECT_THAT(error_in("protected_devices = ['vm-*']"), HasSubstr("/dev/"));
  EXPECT_EQ(error_in("protected_devices = ['/dev/guests', '/dev/mapper/vm-*']"), "no error");
}

TEST(Config, TheSampleShowsEveryKeyWithAValidValue) {
  const std::string text = std::regex_replace(sample(), std::regex("\n#([a-z])"), "\n$1");
  EXPECT_EQ(error_in(text), "no error");
  for (const std::string_view key : config_keys()) {
    EXPECT_THAT(text, HasSubstr(fmt::format("\n{} = ", key.substr(key.rfind('.') + 1))));
  }
}

}  // namespace
}  // namespace tenure
