#include "images/network_disks.h"

#include <algorithm>
#include <array>

#include "base/unescaped.h"

namespace tenure {
namespace {

using Text = std::string_view;

constexpr Text kNbdPort = "10809";
constexpr std::array<Text, 13> kProtocols{"ftp",   "ftps", "gluster", "http", "https",
                                          "iscsi", "nbd",  "nfs",     "rbd",  "sheepdog",
                                          "ssh",   "tftp", "vxhs"};

std::string in_lower_case(Text text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](unsigned char c) { return std::tolower(c); });
  return lower;
}

// What is before the first such mark, and what is after it.
std::pair<Text, Text> split(Text text, Text mark) {
  const size_t at = text.find(mark);
  return {text.substr(0, at), at == Text::npos ? "" : text.substr(at + mark.size())};
}

// Takes a port or a LUN off the end, without its leading zeros. It is empty if there is none.
std::pair<Text, Text> split_number(Text text, char mark) {
  const size_t at = text.find_last_not_of("0123456789");
  if (at == Text::npos || text[at] != mark || at + 1 == text.size()) return {text, ""};
  return {text.substr(0, at),
          text.substr(std::min(text.find_first_not_of('0', at + 1), text.size() - 1))};
}

// The way to a server, as in "nbds+unix", does not change what it serves.
std::string protocol_of(Text text) {
  std::string protocol = in_lower_case(split(split(text, "://").first, "+").first);
  return protocol == "nbds" ? "nbd" : protocol == "iser" ? "iscsi" : protocol;
}

// One spelling for all the addresses that can lead to one disk.
std::string plainest(Text address) {
  const std::string protocol = protocol_of(address);
  Text name = split(address, "://").second;
  if (protocol == "nbd") return network_address(protocol, name);
  if (const auto [target, lun] = split_number(name, '/'); protocol == "iscsi")
    return network_address(protocol, (in_lower_case(target) + "/").append(lun));
  while (name.starts_with('/')) name.remove_prefix(1);
  return network_address(protocol, name);
}

// The target and the LUN come last, with or without a server.
std::optional<std::string> address_on_iscsi(Text rest) {
  const auto [start, lun] = split_number(split(rest, "?").first, '/');
  const std::string target = percent_decoded(start.substr(start.rfind('/') + 1)).value_or("");
  if (target.empty() || lun.empty()) return std::nullopt;
  return network_address("iscsi", (target + "/").append(lun));
}

// Ceph has no URLs with servers.
std::optional<std::string> address_on_ceph(Text name) {
  const auto [pool, image] = split(name, "/");
  if (pool.empty() || image.empty() || name.find(':') != Text::npos) return std::nullopt;
  return network_address("rbd", name);
}

// One word alone could be a server, or the name of an export.
std::optional<std::string> address_of_unnamed_export(Text rest) {
  const auto [where, query] = split(rest, "?");
  const auto [server, port] = split_number(split(where, "/").first, ':');
  const auto socket = percent_decoded(split(split(query, "socket=").second, "&").first);
  if (socket && !socket->empty()) return network_address("nbd", "", *socket);
  if (server.empty() || server == rest) return std::nullopt;
  return network_address("nbd", "", server, port);
}

}  // namespace

std::string network_address(Text protocol, Text name, Text server, Text port) {
  std::string whole(name);
  if (protocol == "iscsi" && name.find('/') == Text::npos) whole += "/0";
  if (whole.empty()) {
    whole.append(server).append(":").append(port.empty() ? kNbdPort : port);
    if (!server.starts_with('/')) whole += '/';
  }
  return std::string(protocol) + "://" + std::filesystem::path(whole).lexically_normal().native();
}

std::optional<std::string> address_in_url(Text url) {
  const std::string protocol = protocol_of(url);
  const Text rest = split(split(url, "://").second, "#").first;
  if (std::ranges::count(kProtocols, protocol) == 0 || rest.empty()) return std::nullopt;
  if (protocol == "rbd") return address_on_ceph(rest);
  if (protocol == "iscsi") return address_on_iscsi(rest);
  const auto name = percent_decoded(split(split(rest, "?").first, "/").second);
  if (!name) return std::nullopt;
  if (protocol == "nbd" && name->empty()) return address_of_unnamed_export(rest);
  // Gluster's names have a volume and a file.
  const bool has_server = protocol == "gluster" ? name->find('/') != Text::npos : !name->empty();
  return network_address(protocol, has_server ? *name : rest);
}

Storage storage_at_address(const std::string& address) {
  const auto [server, path] = split(split(address, "://").second, "/");
  if (const Text port = split_number(server, ':').second;
      address.starts_with("nbd://") && address.ends_with('/') && path.empty() && !port.empty()) {
    // Release 0.4 goes by the server and the port.
    return {.identity = "nbd://:" + std::string(port), .aliases = {"nbd://" + std::string(server)}};
  }
  Storage storage{.identity = plainest(address)};
  storage.add_alias(address);
  return storage;
}

Storage storage_at_address_or_url(const std::string& text) {
  const std::optional<std::string> address = address_in_url(text);
  if (!address) return {};
  Storage storage = storage_at_address(*address);
  storage.add_alias(text);
  return storage;
}

}  // namespace tenure
