"""Guests' sizes, needs and groups, and hosts' labels. A guest's name says all that there is to it,
as in 8_pool=gold_web_guest-3-7, so that whichever host runs it gives it the same definition."""

import random
from typing import NamedTuple

GOLD = "pool=gold"


class Shape(NamedTuple):
    gib: int = 1
    needs: str = ""
    apart: str = ""

    def name(self, host: int, number: int, kind: str = "guest") -> str:
        """One of the kind "vm" has the lease of a libvirt guest."""
        plain = f"{kind}-{host}-{number}"
        return plain if self == Shape() else "_".join([*map(str, self), plain])


def shape_of(name: str) -> Shape:
    *parts, _ = name.split("_")
    return Shape(int(parts[0]), parts[1], parts[2]) if parts else Shape()


def draw_shape(draw: random.Random, most_gib: int, host_labels: list[str]) -> Shape:
    """Of a guest that is created on a host with those labels. Most are small."""
    return Shape(draw.randint(1, most_gib if draw.random() < 0.2 else max(most_gib // 4, 1)),
                 GOLD if GOLD in host_labels and draw.random() < 0.3 else "",
                 f"group{draw.randrange(4)}" if draw.random() < 0.4 else "")


def plain_guests(counts: list[int]) -> list[list[str]]:
    """The names of that many on each host."""
    return [[Shape().name(host, number) for number in range(count)]
            for host, count in enumerate(counts)]
