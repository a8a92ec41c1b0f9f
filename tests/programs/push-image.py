"""push-image.py LAYOUT REPOSITORY_URL TAG: uploads a layout that make-image wrote to a registry."""

import json
import pathlib
import sys
from urllib.request import ProxyHandler, Request, build_opener

layout, repository, tag = pathlib.Path(sys.argv[1]), *sys.argv[2:]
KIND = "application/vnd.oci.image."


def send(method, address, data=b"", kind="application/octet-stream"):
    return build_opener(ProxyHandler({})).open(Request(address, data, {"Content-Type": kind}, method=method))


def read(descriptor):
    return (layout / "blobs" / descriptor["digest"].replace(":", "/")).read_bytes()


def upload(descriptor, kind):
    place = send("POST", f"{repository}/blobs/uploads/").headers["Location"]
    send("PUT", f"{place}&digest={descriptor['digest']}", read(descriptor))
    return {**descriptor, "mediaType": KIND + kind, "size": len(read(descriptor))}


image = json.loads(read(json.loads((layout / "index.json").read_text())["manifests"][0]))
manifest = {
    "schemaVersion": 2,
    "mediaType": KIND + "manifest.v1+json",
    "config": upload(image["config"], "config.v1+json"),
    "layers": [upload(layer, "layer.v1.tar+gzip") for layer in image["layers"]],
}
send("PUT", f"{repository}/manifests/{tag}", json.dumps(manifest).encode(), manifest["mediaType"])
