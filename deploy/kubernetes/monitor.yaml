apiVersion: v1
kind: Service
metadata: {name: allback-monitor}
spec:
  selector: {app: allback-monitor}
  ports: [{name: http, port: 7480}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: allback-monitor}
spec:
  selector: {matchLabels: {app: allback-monitor}}
  template:
    metadata: {labels: {app: allback-monitor}}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: monitor
          image: allback:0.1.0
          args: [monitor, "--http=0.0.0.0:7480", --http-password-file=/etc/allback/password]
          env:
            - {name: ALLBACK_JOIN, value: "allback-bank0:7400"}
            - {name: ALLBACK_CREDENTIALS, value: /etc/allback}
          ports: [{name: http, containerPort: 7480}]
          readinessProbe: {tcpSocket: {port: http}}
          resources: {requests: {cpu: 100m, memory: 512Mi}, limits: {memory: 512Mi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: credential, mountPath: /etc/allback, readOnly: true}]
      volumes:
        - {name: credential, secret: {secretName: allback-watcher}}
