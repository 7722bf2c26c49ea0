#include "config/config.h"
#include "config/moved_disks.h"

#include <fmt/format.h>

#include <CLI/Error.hpp>
#include <CLI/Validators.hpp>
#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <locale>

#include "base/env.h"
#include "base/labels.h"
#include "base/names.h"
#include "base/printable.h"
#include "config/typing.h"
#include "config/value.h"
#include "protocol/types.h"

namespace tenure {
namespace {

constexpr size_t kMaxFileBytes = 64 * 1024;

template <auto field>
Result<> into(const toml::node& node, Config& config) {
  return read_value(node, config.*field);
}

// Text that is pasted often brings along a character that nobody can see. TOML is always UTF-8.
Result<> check_visible(std::string_view path) {
  for (auto next = path.begin(); next != path.end();) {
    const uint32_t letter = utf8::unchecked::next(next);
    if (letter != ' ' && (is_blank(letter) || is_control(letter) || letter == kByteOrderMark))
      return failure("holds a character that cannot be seen (U+{:04X}): type it again", letter);
  }
  return {};
}

// Programs start in different folders, so a relative path would mean something else to each.
template <auto field>
Result<> path_into(const toml::node& node, Config& config) {
  if (Result<> read = into<field>(node, config); !read) return read;
  const std::string& path = node.as_string()->get();
  if (!path.starts_with('/')) return failure("must be a path that starts with /");
  if (has_outer_blank(path)) return failure("ends with a blank, inside the quotes");
  if (Result<> visible = check_visible(path); !visible) return visible;
  if (path.ends_with('/')) return failure("must name a file, and not a folder");
  return {};
}

Result<> read_disks(const toml::node& node, Config& config) {
  if (Result<> read = read_value(node, config.disks); !read) return read;
  for (const std::string& disk : config.disks) {
    if (disk == kNoDisk) continue;
    Result<> sound = check_disk_address(disk);
    if (sound && std::ranges::count(config.disks, disk) > 1) sound = failure("is listed twice");
    if (!sound) return failure(R"(has "{}", which {})", disk, sound.error());
  }
  config.listed_disks = config.disks;
  return {};
}

Result<> read_host_id(const toml::node& node, Config& config) {
  HostId id = 0;
  if (Result<> read = read_value(node, id); !read) return read;
  if (id < 1 || id > kMaxHostIds) return failure("must be from 1 to {}", kMaxHostIds);
  config.host_id = id;
  return {};
}

Result<> read_log_level(const toml::node& node, Config& config) {
  if (Result<> read = read_value(node, config.log_level); !read) return read;
  for (char& letter : config.log_level) letter = std::tolower(letter, std::locale::classic());
  if (std::ranges::count(kLogLevelNames, config.log_level) > 0) return {};
  return failure("must be one of {}", fmt::join(kLogLevelNames, ", "));
}

Result<DiskSet> read_disk_numbers(const toml::node& node) {
  if (node.is_table()) return failure("must be in quotes, as it has a dot");
  const toml::array* const list = node.as_array();
  if (list == nullptr || list->empty()) return failure("needs a list of disks, such as [0]");
  DiskSet disks;
  for (const toml::node& item : *list) {
    uint32_t disk = 0;
    if (!read_value(item, disk) || disk >= kMaxDisks)
      return failure("needs disks' numbers, from 0 to {} and without quotes", kMaxDisks - 1);
    disks.set(disk);
  }
  return disks;
}

// It goes on past a bad line, as a daemon that takes over may need the others.
Result<> read_lines(const toml::table& section, const auto& read_line) {
  Result<> all;
  for (const auto& [key, value] : section) {
    const std::string text(key.str());
    const Result<> read = read_line(text, value);
    if (read || !all) continue;
    const auto line = key.source().begin.line;
    all = std::ranges::count(config_keys(), text) > 0
              ? failure(R"(has the key "{}" on line {}. Move it above the first [section])", text,
                        line)
              : failure(R"(has "{}" on line {}, which {})", text, line, read.error());
  }
  return all;
}

Result<> read_image_map(const toml::node& node, Config& config) {
  if (!node.is_table())
    return failure(R"(is a section: write [image_disks], and below it lines like "vm-*" = [0])");
  return read_lines(*node.as_table(), [&](const std::string& pattern, const toml::node& value) {
    return ImageMap::check_pattern(pattern)
        .and_then([&] { return check_visible(pattern); })
        .and_then([&] { return read_disk_numbers(value); })
        .map([&](DiskSet disks) { config.image_disks.patterns[pattern] = disks; });
  });
}

Result<> read_image_names(const toml::node& node, Config& config) {
  if (!node.is_table())
    return failure(R"(is a section: write [image_names], and below it lines like "/mnt/a" = "a")");
  return read_lines(*node.as_table(), [&](const std::string& path, const toml::node& value) {
    const std::string name = value.value_or(std::string());
    if (!name.empty()) config.image_disks.names[path] = name;
    return check_image_name(path, name);
  });
}

// A host whose own disks were read-only could not boot.
Result<> check_protected(const std::string& pattern) {
  if (!pattern.starts_with("/dev/")) return failure("does not start with /dev/");
  for (const char* const everyones :
       {"/dev/sda", "/dev/nvme0n1", "/dev/dm-0", "/dev/mapper/\t", "/dev/disk/by-id/\t",
        "/dev/disk/by-path/\t", "/dev/disk/by-uuid/\t"}) {
    if (pattern != everyones && ImageMap::covers(pattern, everyones))
      return failure(
          R"(would cover this host's own disks too: list only guests', as in "/dev/guests/*")");
  }
  return {};
}

Result<> read_protected_devices(const toml::node& node, Config& config) {
  if (Result<> read = read_value(node, config.protected_devices); !read) return read;
  for (const std::string& pattern : config.protected_devices) {
    const Result<> sound = ImageMap::check_pattern(pattern)
                               .and_then([&] { return check_visible(pattern); })
                               .and_then([&] { return check_protected(pattern); });
    if (!sound) return failure(R"(has "{}", which {})", pattern, sound.error());
  }
  return {};
}

Result<> read_start(const toml::node& node, Config& config) {
  if (Result<> read = read_value(node, config.ha.start); !read) return read;
  if (!config.ha.start.empty() && config.ha.start.front().starts_with('/')) return {};
  return failure("must begin with a path that starts with /");
}

Result<> read_libvirt(const toml::node& node, Config& config) {
  return read_value(node, config.ha.libvirt);
}

Result<> read_migrate_to(const toml::node& node, Config& config) {
  return read_value(node, config.ha.migrate_to);
}

// A bare number is refused, since nobody means bytes.
std::optional<uint64_t> size_with_a_unit(const std::string& text) {
  const std::optional<uint64_t> bytes = parse_size(text);
  return bytes && std::isalpha(text.back(), std::locale::classic()) ? bytes : std::nullopt;
}

Result<> read_memory(const toml::node& node, Config& config) {
  config.ha.memory = size_with_a_unit(node.value_or(std::string()));
  if (config.ha.memory) return {};
  return failure(R"(must be a whole number and a unit in quotes, such as "480 GiB")");
}

Result<> read_reserve(const toml::node& node, Config& config) {
  const std::string text = node.value_or(std::string());
  uint32_t percent = 0;
  const char* const end = text.data() + text.size();
  const auto [unit, error] = std::from_chars(text.data(), end, percent);
  const std::string_view rest(unit, end);
  if (error == std::errc() && percent <= 100 && (rest == "%" || rest == " %")) {
    config.ha.reserve = {.percent = percent};
  } else if (const std::optional<uint64_t> bytes = size_with_a_unit(text)) {
    config.ha.reserve = {.bytes = *bytes};
  } else {
    return failure(R"(must be a whole number in quotes, such as "15%" (up to 100) or "32 GiB")");
  }
  return {};
}

Result<> read_labels(const toml::node& node, Config& config) {
  std::vector<std::string> labels;
  if (Result<> read = read_value(node, labels); !read) return read;
  for (const std::string& label : labels) {
    if (labels_in(label).size() != 1)
      return failure(
          R"(has "{}": give each its own quotes and no blanks, as in ["rack=r7", "gpu"])", label);
  }
  return parse_labels(fmt::to_string(fmt::join(labels, ",")))
      .map([&](std::string list) { config.ha.labels = std::move(list); })
      .map_error([](const std::string& why) { return "cannot be used: " + why; });
}

template <auto field, uint32_t least>
Result<> count_into_ha(const toml::node& node, Config& config) {
  if (Result<> read = read_value(node, config.ha.*field); !read) return read;
  if (config.ha.*field < least) return failure("must be at least {}", least);
  return {};
}

Result<> read_vote_out_after(const toml::node& node, Config& config) {
  constexpr uint32_t kLeast = 10;
  if (Result<> read = read_value(node, config.vote_out_after); !read) return read;
  if (config.vote_out_after < kLeast) return failure("must be at least {} seconds", kLeast);
  return {};
}

struct Key {
  std::string_view name;
  Result<> (*read)(const toml::node&, Config&);
};

constexpr std::array kKeys = {
    Key{"disks", read_disks},
    Key{"name", into<&Config::name>},
    Key{"host_id", read_host_id},
    Key{"socket", path_into<&Config::socket>},
    Key{"socket_group", into<&Config::socket_group>},
    Key{"log_level", read_log_level},
    Key{"uncounted_queue", into<&Config::uncounted_queue>},
    Key{"vote_out_after", read_vote_out_after},
    Key{"image_disks", read_image_map},
    Key{"image_names", read_image_names},
    Key{"protected_devices", read_protected_devices},
    Key{"watchdog.device", path_into<&Config::watchdog_device>},
    Key{"watchdog.allow_softdog", into<&Config::allow_softdog>},
    Key{"watchdog.socket", path_into<&Config::watchdog_socket>},
    Key{"ha.start", read_start},
    Key{"ha.libvirt", read_libvirt},
    Key{"ha.migrate_to", read_migrate_to},
    Key{"ha.memory", read_memory},
    Key{"ha.reserve", read_reserve},
    Key{"ha.labels", read_labels},
    Key{"ha.at_once", count_into_ha<&HaConfig::at_once, 1>},
    Key{"ha.start_timeout", count_into_ha<&HaConfig::start_timeout, 1>},
    Key{"ha.give_up_after", count_into_ha<&HaConfig::give_up_after, 2>},
};

constexpr std::array kFormatsOptions = {"timers", "hosts", "renew", "fence", "drain"};

// What the writer of an unknown key may have meant.
std::string hint_for(const std::string& name) {
  const auto last_word = [](std::string_view key) { return key.substr(key.rfind('.') + 1); };
  for (const Key& key : kKeys) {
    if (last_word(key.name) != last_word(name)) continue;
    const size_t dot = key.name.rfind('.');
    if (dot == std::string_view::npos) return "Move it above the first [section]";
    return fmt::format("Move it under [{}]", key.name.substr(0, dot));
  }
  if (std::ranges::count(kFormatsOptions, last_word(name)) > 0)
    return "That is kept on the disks: see `tenure format` and `tenure maintain`";
  return fmt::format("The keys are {}", fmt::join(config_keys(), ", "));
}

// An error starts with the line's number.
// NOLINTNEXTLINE(misc-no-recursion): only into a known section.
Result<> read_table(const toml::table& table, const std::string& prefix, BadKeys bad_keys,
                    Config& config) {
  for (const auto& [word, node] : table) {
    const std::string name = prefix + std::string(word.str());
    const auto line = word.source().begin.line;
    const auto inside = [&](const Key& key) { return key.name.starts_with(name + '.'); };
    if (const auto* key = std::ranges::find(kKeys, name, &Key::name); key != kKeys.end()) {
      // All of it or none: a part of the map could name too few disks for an image. But an
      // image that lost its name would lose its lease.
      Config draft = config;
      const Result<> read = key->read(node, draft);
      if (read || name == "image_names") config = std::move(draft);
      if (!read && bad_keys == BadKeys::kRefuse)
        return failure("{}: {} {}", line, name, read.error());
    } else if (std::ranges::none_of(kKeys, inside)) {
      if (bad_keys != BadKeys::kRefuse) continue;
      return failure(R"({}: unknown key "{}". {})", line, name, hint_for(name));
    } else if (!node.is_table()) {
      return failure("{0}: {1} is a section: write [{1}], and its keys below", line, name);
    } else if (Result<> read = read_table(*node.as_table(), name + '.', bad_keys, config); !read) {
      return read;
    }
  }
  return {};
}

// A line that is added at the end of the file lands in its last section, and only `socket` is a key
// both inside [watchdog] and outside. A file that sets both leaves no doubt.
Result<> check_sockets(const toml::table& table, std::string_view text, const Config& config) {
  const toml::table* const section = table["watchdog"].as_table();
  if (section == nullptr || !section->contains("socket")) return {};
  const toml::source_position key = section->find("socket")->first.source().begin;
  for (size_t line = 1; line < key.line; ++line) text.remove_prefix(text.find('\n') + 1);
  const bool starts_its_line = text.find_first_not_of(" \t") + 1 == key.column;
  if (starts_its_line && !table.contains("socket")) {
    return failure(
        "{}: socket is under [watchdog]. If it is where clients connect, move it above the first "
        "[section]. If it is tenure-watchdog's, set the clients' socket up there too",
        key.line);
  }
  if (config.socket == config.watchdog_socket)
    return failure("{}: watchdog.socket must differ from socket", key.line);
  return {};
}

}  // namespace

Result<> check_image_name(const std::string& path, const std::string& name) {
  if (!path.starts_with('/') || path.find_first_of(std::string("*?\0", 3)) != std::string::npos)
    return failure("must be one path that starts with /, and no pattern");
  if (has_outer_blank(path)) return failure("ends with a blank");
  if (Result<> visible = check_visible(path); !visible) return visible;
  if (name.empty()) return failure(R"(needs a name in quotes, or "local")");
  return check_letters(name).map_error([](const auto& why) { return "has a name that " + why; });
}

Result<> check_disk_address(const std::string& disk) {
  if (!disk.starts_with('/') && disk.find("://") == std::string::npos)
    return failure("is neither an NBD URI nor a path that starts with /");
  if (has_outer_blank(disk)) return failure("begins or ends with a blank");
  if (has_several_paths(disk) || has_choices(disk) || disk.find('*') != std::string::npos)
    return failure(R"(is several disks: give each its own quotes, as in ["/a", "/b", "/c"])");
  if (Result<> visible = check_visible(disk); !visible) return visible;
  if (disk.starts_with('/') && disk.ends_with('/')) return failure("is a folder");
  return {};
}

// A build folder has an empty file beside its programs, which hides the machine's from tests.
std::string machine_config_file() {
  std::error_code ignored;
  const auto beside =
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("tenure.toml");
  return beside.is_absolute() && exists(beside, ignored) ? beside.string() : TENURE_CONFIG_FILE;
}

// An error may show only on a later line, as after a list that is not closed. So if that line is
// empty already, the last one before it goes.
static toml::table parse_toml(std::string text, BadKeys bad_keys) {
  for (;;) {
    try {
      return toml::parse(text);
    } catch (const toml::parse_error& error) {
      size_t end = 0;
      for (size_t line = 0; line < error.source().begin.line && end < text.size(); ++line)
        end = std::min(text.find('\n', end), text.size()) + 1;
      const size_t last = text.find_last_not_of('\n', end - 1);
      if (bad_keys != BadKeys::kSkipBadLinesToo || last == text.npos) throw;
      const size_t first = text.rfind('\n', last) + 1;
      text.erase(first, last + 1 - first);
    }
  }
}

Result<Config> parse_config(std::string_view text, std::string_view path, BadKeys bad_keys) {
  Config config;
  try {
    const toml::table table = parse_toml(std::string(text), bad_keys);
    Result<> read = read_table(table, "", bad_keys, config);
    if (read && bad_keys == BadKeys::kRefuse) read = check_sockets(table, text, config);
    if (!read) return failure("{}:{}", path, printable(read.error()));
  } catch (const toml::parse_error& error) {
    return failure(R"({}:{}: {}. A setting looks like key = "text", in straight quotes)", path,
                   error.source().begin.line, printable(error.description()));
  }
  return config;
}

Result<Config> load_config(const std::optional<std::string>& path, BadKeys bad_keys,
                           std::string* source) {
  const std::string chosen = path ? *path : machine_config_file();
  std::ifstream file(chosen, std::ios::binary);
  if (!file && !path && errno == ENOENT) return Config{};
  std::string text(kMaxFileBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (file.good()) return failure("{} is longer than {} KiB", chosen, kMaxFileBytes / 1024);
  if (!file.eof()) return failure("cannot read {}: {}", chosen, std::strerror(errno));
  text.resize(file.gcount());
  if (source != nullptr) *source = text;
  return parse_config(text, chosen, bad_keys).map([](Config config) {
    config.disks = MovedDisks(config.socket, kPackagedStateDir).apply_to(config.disks);
    return config;
  });
}

// By itself, CLI11 would read 010 as octal, and -1 as the largest size.
std::optional<uint64_t> parse_size(std::string_view text) try {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view unit(end, text.end());
  if (error != std::errc() || unit.find_first_of("xX") != std::string_view::npos)
    return std::nullopt;
  std::string size = fmt::format("{}{}", number, unit);
  if (!CLI::AsSizeValue(/*kb_is_1000=*/false)(size).empty()) return std::nullopt;
  return std::stoull(size);
} catch (const CLI::ValidationError&) {
  return std::nullopt;
}

std::vector<std::string_view> config_keys() {
  std::vector<std::string_view> names(kKeys.size());
  std::ranges::transform(kKeys, names.begin(), &Key::name);
  return names;
}

}  // namespace tenure
