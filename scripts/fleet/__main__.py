"""Measures a fleet on separate machines, under the bursty load, and through the loss of a rack.

`prepare` makes a folder with the plan and everyone's keys. Copy that to every machine. Then run each further step
on all machines at once, as root: each knows its part by its address. At last gather their logs, and `report`.

    python3 scripts/fleet prepare plan --servers 192.0.2.1,... --racks 8 --clients 192.0.2.101,... --programs /opt/release
    python3 scripts/fleet link plan
    python3 scripts/fleet native plan
    python3 scripts/fleet down plan
    python3 scripts/fleet up plan --link 300
    python3 scripts/fleet start plan
    python3 scripts/fleet load plan calm
    python3 scripts/fleet load plan drain --drain n7 --seconds 60
    python3 scripts/fleet load plan loss --lose r1 --seconds 120
    python3 scripts/fleet load plan return --back --seconds 120
    python3 scripts/fleet down plan
    python3 scripts/fleet report gathered/*

Use machines that do nothing else: a lost one answers no other until `--back`, or the next `up` or `down`.
"""

import argparse
import resource
from pathlib import Path

import daemons
import link
import loads
import plan
import report


def main():
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    steps = parser.add_subparsers(required=True, metavar="STEP")

    def step(function, has_plan=True):
        options = steps.add_parser(function.__name__, help=function.__doc__, description=function.__doc__)
        options.set_defaults(function=function)
        if has_plan:
            options.add_argument("plan", type=plan.Plan, help="the folder that `prepare` made")
        return options.add_argument

    def addresses(text):
        return text.split(",")

    option = step(plan.prepare, has_plan=False)
    option("folder", type=Path)
    option("--servers", type=addresses, required=True, help="dealt out to the racks")
    option("--controls", type=addresses, default=[], help="three machines for etcd alone [default: the first servers]")
    option("--clients", type=addresses, required=True, help="each has a gateway, and a share of the services")
    option("--racks", type=int, default=8)
    option("--nodes-each", type=int, default=1, help="nodes on each server, which then share its cores and disk")
    option("--each", type=int, default=8, help="services for each node")
    option("--heap", default="200M")
    option("--large", type=int, default=0, help="how many of the services have a heap of 2G")
    option("--programs", required=True, help="the folder with understudy, understudy-lab and dispatch on every machine")
    option("--understudy", help="another version to measure")
    option("--node-option", dest="node_options", action="append", default=[], help="for every node; repeatable")
    option("--data", default="/var/lib/understudy-fleet")
    option("--logs", default="/var/log/understudy-fleet")

    step(link.link)
    step(daemons.up)("--link", type=int, required=True, help="in MB/s, as `link` showed; rebuilds get a third")
    step(daemons.start)
    step(daemons.down)
    for function in loads.native, loads.load:
        option = step(function)
        option("name", nargs="?", default=function.__name__, help="of this run, in the report")
        option("--rate", type=int, default=2000)
        option("--uneven", action="store_true", help="the Nth service gets an Nth of the rate, and at least one")
        option("--connections", type=int, default=64)
        option("--seconds", type=int, default=20)
        option("--impatient", action="store_true", help="clients reset a connection after 1 s, and open another")
    option("--lose", metavar="RACK")
    option("--drain", type=addresses, metavar="NODE,...")
    option("--back", action="store_true", help="the lost rack returns")
    option("--after", type=int, default=25, help="the second of the load in which any of those begins")
    step(report.report, has_plan=False)("logs", type=Path, nargs="+", help="every machine's folder of logs")

    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    arguments = vars(parser.parse_args())
    arguments.pop("function")(**arguments)


main()
