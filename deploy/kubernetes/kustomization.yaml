resources: [coordinators.yaml, workers.yaml]
# Name a release. With `latest`, any restart of a pod could upgrade it, and an upgraded cluster cannot go back.
images: [{ name: shunter, newName: registry.example/shunter, newTag: 0.4.0 }]
